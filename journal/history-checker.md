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
stall to cover it. The check needs a quiet machine. Skewed clocks have so far been tried only on a doctored history.
