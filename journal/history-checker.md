# The history checker

The simulation runs the real cores, but not the HTTP layer, the process around them or the kernel. We wanted a judge that knows only
what clients are promised, so its checks were listed from the promises, the contract and the manual before any of the node's code was read.

## Choices

- **A register for each id, not a search for a linearization.** The promises are weaker than linearizability (`as_of`, partial
  answers), and every version is unique. So the judge works out which states an id may have had during a call, and needs about
  25 CPU seconds for 27,000 searches. We did not try a general checker. The price: two reads that disagree about an unacknowledged write pass.
- **Its own plain records, not the benchmark's corpus.** The oracle there checks a sample. Here every reply is judged, each write
  brings words that no summary holds yet, and one in 25 lies outside its archive's pledge.
- **No log of faults is needed**, so it can run where faults come from outside. A restart shows as a new connection, a node's clock in
  its `Date` header, and a pause as slow pings. Only a lost disk needs a note.

## What it found in the system

| violation | seen | cause | test |
| --- | --- | --- | --- |
| 16 records with `numberMatched` 15 | twice in the first 6 runs | A node's second reply replaced its hits but not its count. It now counts again, which costs winners a second count. | `planner.TestCountIsOfTheSameMomentAsThePage` |
| A refused search with no `coverage` | in both runs with mirrors | The stand-in server of a node that waits for its mirror sent a bare 503. | `api.TestRecoveringNodeRefusesSearchesWithCoverage` |

## Can it fail?

`judge_test.go` doctors a history for each check, and `cmd/tidebench` records through a lying proxy. We also built the node with
one line broken, and ran 12 nodes for two rounds (three for the last) with seed 1:

| broken | violations |
| --- | --- |
| `as_of` is always now | 1,748 `as_of` |
| A lease never ends | 27 `30 s`, 1,681 `as_of` |
| An old disk is not noticed | 660 `old disk`, 239 `saved`, 84 `deleted` |
| The planner waits 150 ms too long | 262 `on time` |
| Tokens are ignored | 230 `after` |
| A delete does not wait for searches | **1** `deleted in flight` |
| A planner that wakes late keeps its page | **none** |

The last two showed a wrong guess. We had raced deletes against a repeat of a slow search, but by then the planner knows which node is
paused, and the repeat is quick. Now any search that is still open after 50 ms may have its record deleted, and the nemesis pauses a
planner 300 ms after one of its peers. The two rows then gave 15 and 2.

## False alarms

No limit was changed for these. Each was a fault of the checker.

- **31 late replies in four runs.** The meter of stalls saw nothing if the recorder froze before its first ping, and lost up to one
  interval of each stall. It is now an upper bound. The same seeds were run again.
- **280 wrong answers from one archive.** No write had reached it between the copy of its disk and the rollback, so it rightly went on,
  and `accept-loss` lost nothing. The judge had undone its writes.
- **Seven deleted records in flight.** Each reply's `Date` shows that it was written before the delete was acknowledged. The recorder had
  stood still for 3 to 45 s, and an unrelated fault of the planner voided that excuse.

## Results

17 runs after the two fixes: seeds 1 to 6, 11 to 15 and 21 to 26, of 20 to 60 nodes, six of them with mirrors. All had partitions.
Seeds 1 and 2 had two rounds and the rest six. Only the last six had the sharper deletes. The 32 cores were shared, with a load average of 20 to 580.

| check | judged | excused | violations |
| --- | --- | --- | --- |
| saved | 1,486,888 | 0 | 0 |
| deleted | 147,006 | 0 | 0 |
| deleted in flight | 11,491 | 95 | 0 |
| no false elimination, 30 s | 372,335 | 0 | 0 |
| no false elimination, as_of | 516,074 | 0 | 0 |
| after | 135,459 | 0 | 0 |
| true coverage | 370,867 | 0 | 0 |
| exact page | 1,129,581 | 0 | 0 |
| paging | 253,444 | 0 | 0 |
| count | 86,944 | 0 | 0 |
| forward only | 1,878,710 | 0 | 0 |
| forward only, own | 55,375 | 0 | 0 |
| on time | 254,182 | 116,685 | 23 |
| old disk | 153,822 | 0 | 0 |
| heals | 495 | 0 | 0 |

**`on time` is not settled.** In each of the 23 violations the meter also saw at least 340 ms of stalls, but not enough to cover the delay.
In several, `Date` shows that the node had replied most of a second before the recorder read it. We think that single threads were starved
while others passed the pings, but have not shown that for all. One more failed `.ci/promises`, at a load of about 280. Most excuses are the
machine's too. In nine short runs at a load of 20 to 100, eight on the builds above that were broken elsewhere, no reply was late without a
stall to cover it. The check needs a quiet machine.

## Power loss, wrong clocks and a replaced disk

**The run on separate machines has not been made**, since none could be had. Links between real machines, and lateness on a quiet
one, remain untested. What follows stood in for it, on four to six shared cores of a 32-core AMD EPYC virtual machine with a load average of 200 to 580.

Thirty nodes ran in ten groups of three, each group with its own ext4 image and clock. A power cut killed a group and went on from a copy of
the image as it then was; an unsynced file was gone after every cut. That tears no block. The clock was an offset built into `time.Now`.
Each run took four minutes, with `record` and `judge --own-clocks`:

- Three power cuts of one group, and one of all ten.
- Three pauses of a tenth of the nodes, for 40, 8 and 35 s.
- Three partitions of 42 s: a fifth, three tenths one way, and half.
- Clocks from 15 minutes slow to 7 fast, set while running and across a restart.
- One group's disk replaced by an empty one. It then accepted the loss, or caught up from its mirrors.

Seed 7 ran twice without mirrors, and seed 8 twice with them. In each of the latter, the shell that started the run hung up one paused group,
which made that pause a crash of 25 s or two minutes.

| check | judged | excused | violations |
| --- | --- | --- | --- |
| saved | 597,527 | 0 | 0 |
| deleted | 58,190 | 0 | 0 |
| deleted in flight | 3,053 | 32 | 0 |
| no false elimination, 30 s | 141,054 | 0 | 0 |
| no false elimination, as_of | 167,338 | 0 | 0 |
| after | 46,853 | 0 | 0 |
| true coverage | 118,171 | 0 | 0 |
| exact page | 409,416 | 0 | 0 |
| paging | 113,219 | 0 | 0 |
| count | 26,365 | 0 | 0 |
| forward only | 851,460 | 0 | 0 |
| forward only, own | 28,712 | 0 | 0 |
| on time | 112,496 | 5,675 | 11 |
| old disk | 11,841 | 0 | 0 |
| heals | 120 | 0 | 54 |

**`heals` failed at 27 nodes in each of the first two runs**, because our schedule never set the clocks right. Each node saw as stale exactly
those whose clocks were behind its own. That is the [design](freshness.md), and `gossip.TestAnOwnerWithASlowClockIsSilent` keeps it, but the
manual did not mention it and now does. The other two runs differ by setting the clocks right 20 s before the end, and every node healed.

**`on time` is still not settled.** The 11 violations fell within 4 s of one run, at ten planners, while another cluster was starting on
the same machine. We have not shown that starvation was the cause.

`.ci/promises` passed on six shared cores. On two, its first half failed by the false alarm below, and the second, run by hand, held.

## A second look at the false alarms

By someone who had not written the corrections.

| correction | as strict as before? |
| --- | --- |
| The meter as an upper bound | **No.** A ping that is 5 ms slow now counts for 30, even in the middle of a wait, where it delays nothing. In the four runs above, 90 to 99% of the searches that took over 500 ms and were on time had 50 ms of stalls, enough to excuse a planner that waits 150 ms too long. On a busy machine `held` therefore says little: 2,415 of 114,818 replies from running planners were late. Not mended. Counting only stalls before the first ping returns and after the deadline would be tighter, and needs a quiet machine to try. |
| A copy that lacks nothing | Yes. Every write must then survive, and a node that goes on from a copy that does lack one still fails `old disk`. |
| Deletes in flight | **No.** A planner frozen just after the acknowledgement could write the record seconds later, and be excused. It no longer is if its `Date` shows that, unless clocks are the nodes' own. |

**A fourth false alarm changed the judge again.** Three records were read 108 to 361 ms after their deletes were acknowledged. Their planner was
frozen from 300 ms before the acknowledgements until after the reads, so it had sent them before. A stall is now an excuse in just that case, and the same
history was judged again. Both changes have a doctored history in `judge_test.go`.
