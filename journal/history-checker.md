# The history checker

**Status: current.**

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

**These runs do not settle `on time`.** In each of the 23 violations the meter also saw at least 340 ms of stalls, but not enough to cover the delay.
In several, `Date` shows that the node had replied most of a second before the recorder read it. We think that single threads were starved
while others passed the pings, but have not shown that for all. One more failed `.ci/promises`, at a load of about 280. Most excuses are the
machine's too. In nine short runs at a load of 20 to 100, eight on the builds above that were broken elsewhere, no reply was late without a
stall to cover it. The check needs a quiet machine.

## Power loss, wrong clocks and a replaced disk

Before [separate machines](#on-separate-machines) could be had, this stood in for them, on four to six shared cores of a 32-core AMD EPYC virtual machine with a load average of 200 to 580.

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

**Nor do these settle `on time`.** The 11 violations fell within 4 s of one run, at ten planners, while another cluster was starting on
the same machine. We have not shown that starvation was the cause.

`.ci/promises` passed on six shared cores. On two, its first half failed by the false alarm below, and the second, run by hand, held.

## A second look at the false alarms

By someone who had not written the corrections.

| correction | as strict as before? |
| --- | --- |
| The meter as an upper bound | **No.** A ping that is 5 ms slow now counts for 30, even in the middle of a wait, where it delays nothing. In the four runs above, 90 to 99% of the searches that took over 500 ms and were on time had 50 ms of stalls, enough to excuse a planner that waits 150 ms too long. On a busy machine `held` therefore says little: 2,415 of 114,818 replies from running planners were late. Mended [later](#a-stricter-checker). |
| A copy that lacks nothing | Yes. Every write must then survive, and a node that goes on from a copy that does lack one still fails `old disk`. |
| Deletes in flight | **No.** A planner frozen just after the acknowledgement could write the record seconds later, and be excused. It no longer is if its `Date` shows that, unless clocks are the nodes' own. |

**A fourth false alarm changed the judge again.** Three records were read 108 to 361 ms after their deletes were acknowledged. Their planner was
frozen from 300 ms before the acknowledgements until after the reads, so it had sent them before. A stall is now an excuse in just that case, and the same
history was judged again. Both changes have a doctored history in `judge_test.go`.

A second reader checked these two changes. The new excuse is sound: `down` is noted after the signal has taken effect and `up` before the
node runs, so a planner inside one such span wrote nothing. The check is still weaker than the promise in three ways, all mended [later](#a-stricter-checker):

- Only a noted fault voids an excuse. In a run of `record` without `down` notes, a paused planner may return a deleted record and be excused.
- `--own-clocks` ignores `Date` here, although the judge bounds each node's offset for `as_of`.
- `Date` has whole seconds, so a reply written up to 1.1 s after the acknowledgement may not show as later.

All three end in the `excused` column, so a run with 0 there is not weakened by them.

## On separate machines

Sixteen nodes ran on four virtual machines, and the recorder on a fifth. Each had 2 AMD EPYC cores and 8 GiB, and ran nothing else.
A power cut killed a machine's processes without closing their connections, and dropped what they had not synced.
Each run took four minutes, with `record` and `judge --own-clocks`:

- Power cuts of one machine, three times, and of all four at once.
- One machine, a quarter of the nodes, paused for 38 s, and another for 6 s.
- Two partitions of 40 s: one machine from the rest, and two from two, one way.
- One clock 5 minutes slow, across a restart too, and one 7 minutes fast. Both were set right after 130 s.
- One machine's disk lost, after which its nodes refused to become ready until they accepted the loss.

Seed 7 ran at commit 071dbea, and that machine was replaced by a new one. This took 50 s, so the loss was accepted 17 s after the load had ended,
within the time allowed for healing. Seed 8 ran at 0f7b420, after further fixes to the witnesses, and there the folders were emptied. There were no other runs.

| check | judged, seed 7 | judged, seed 8 | excused | violations |
| --- | --- | --- | --- | --- |
| saved | 169,154 | 191,632 | 0 | 0 |
| deleted | 14,993 | 16,777 | 0 | 0 |
| deleted in flight | 619 | 670 | 0 | 0 |
| no false elimination, 30 s | 35,767 | 42,577 | 0 | 0 |
| no false elimination, as_of | 44,455 | 48,842 | 0 | 0 |
| after | 11,327 | 11,726 | 0 | 0 |
| true coverage | 28,872 | 31,008 | 0 | 0 |
| exact page | 106,600 | 117,661 | 0 | 0 |
| paging | 36,331 | 45,031 | 0 | 0 |
| count | 6,614 | 7,549 | 0 | 0 |
| forward only | 55,040 | 55,344 | 0 | 0 |
| forward only, own | 3,488 | 3,507 | 0 | 0 |
| on time | 27,559 | 29,762 | 2,559 | 0 |
| old disk | 41,472 | 30,543 | 0 | 0 |
| heals | 16 | 16 | 0 | 0 |

**`on time` held, except just after a pause.** 6,953 searches gave up on a node, and neither partitions nor power cuts made a reply late.
But 84 replies from running planners missed the limit:

| replies over 100 ms past the deadline, all excused | seed 7 | seed 8 |
| --- | --- | --- |
| The planner was itself paused | 1,247 | 1,228 |
| Sent within 2 s after a pause, to the machine that had woken | 35 | 18 |
| Sent within 2 s after the long pause, to another machine | 31 | 0 |
| At any other time | 0 | 0 |
| The latest from a running planner, past its deadline | 802 ms | 411 ms |
| All replies from running planners | 27,584 | 29,744 |

A machine that wakes from the long pause finds about 1,000 searches waiting, and the recorder gets all their replies and pings at once. We take that for the cause, but
have not separated the nodes' share of the delay from the recorder's. The meter excuses far less here than on the busy machine: 10% of the searches that took
over 500 ms had 50 ms of stalls, against over 90%.

## A stricter checker

A third reader listed the promises again from the manual, and went after the two weak excuses. Both came from timing a reply by when the
recorder read it. The kernel knows when it arrived (`SO_TIMESTAMP`), so the recorder's own stalls no longer make a reply look late.

| | before | now |
| --- | --- | --- |
| `on time` | Any slow ping during the search excused its whole interval | Only stalls of over 25 ms between the deadline and the reply. A hang-up is timed too |
| `deleted in flight` | 100 ms of grace, and stalls as an excuse | One round trip, and no excuse |
| `forward only, own` | Against the node's own earlier polls | Also against what any other node has shown of it |
| `true coverage` | | `partial` must lack somebody or be in doubt, and `complete` may not be in doubt |
| `writes` | Any 403 passed | 403 only when sealed; 409 and 2xx by whether the id was taken; a bad bulk is a 400 and leaves nothing |
| `errors` | | A 503 has a code, a description and `Retry-After`. The earlier program of an upgrade is exempt: it left the header off 142 |
| `membership` | The roster never changed | An admitted archive counts once it wrote before `as_of`; a removed one is gone after 30 s |

Around a change of key, that archive's versions and tokens are not judged. The old load was too small to build a filter or merge a segment, so it
gained ballast that no search matches, one archive of 8,000 records, and repeated counts of it. The earlier load remains beside that.

Each new rule has a doctored history. We also ran three broken builds, with two faults each:

| broken | violations |
| --- | --- |
| The planner waits 150 ms too long | 608 `on time` |
| A remembered count ignores deletes | 83 `count` |
| A delete does not wait | 76 `deleted in flight` (15 before) |
| The scouts' floor is half a page too high | 110 records left out |
| One claim of each probe counts as proved | 227,000 records left out |
| The roster is never in doubt | **None that we could tell apart.** Only the doctored histories show that rule failing |

### What it found

| violation | seen | cause | test |
| --- | --- | --- | --- |
| 40 of 39 members eligible | 2, and 4 `membership`, seed 102 | A token's removed archive was missing but not a member. It now counts as one. | in `planner/wave_test.go` |
| A reply 740 ms after its planner woke | 1, on a build broken elsewhere | The planner froze between asking the kernel for the request's age and reading the clock, and so began a new deadline. | `api.TestAPauseWhileReadingTheArrivalCountsAgainstTheDeadline` |
| A record 311 to 700 ms after its delete | 4 of 10,600, seed 105 | The page was finished in time, and took up to 1.7 s to get out. It now leaves in one call. | `api.TestRecordsThatHaveExpiredAreNotSent` |
| A paused planner's last refusal 305 ms after it woke | 1, seed 301 | It had 145 expired searches, and stalls covered all but 115 ms. [Eased later](waking.md). | `api.TestTheNewestConnectionIsServedFirstAndNoneIsLost` |

Seed 105 offers 700 searches a second to 30 nodes, on two cores with the recorder. After the fix it gave 0 of 7,720, which is weak evidence: about three
were to be expected, and the machine was less busy.

One false alarm changed `membership`. A planner that woke with an old roster counted 59 of 60 in a search of one named archive, which no newcomer
can affect. Seed 104's history was judged again.

A fourth reader narrowed three exemptions, each with a doctored history. The runs below were judged before that.

- A 400 passed if the search named a re-keyed archive or one of its old tokens. No node gives one, and the contract allows none.
- Doubt about the roster excused the records of any archive that had ever been re-keyed, even in a reply that counted all archives.
- A re-keyed archive's own node could answer 404 for 30 s after its first write.

One rule may be too strict: a planner that is cut off for over 30 s after a removal still counts that member, rightly, in a
complete search of other named archives. `membership` would call that a violation. It was [replaced](#three-excuses-fewer).

### Results

Thirteen runs of 12 to 60 nodes, on shared cores, with every fix as it came: seeds 102 to 107 (105 twice), 201, 301 (twice), 302 and the two of `.ci/promises`.
Three had mirrors, six had changes of the roster, and three began on 0.1.0. Since their last starts the nodes had sent 3,841 probes, merged 671,485 records
and held 885 writes. One run of the old checker, seed 101, held too.

| check | judged | excused | violations |
| --- | --- | --- | --- |
| saved | 1,483,781 | 0 | 0 |
| deleted | 153,371 | 0 | 0 |
| deleted in flight | 21,741 | 0 | 4 |
| no false elimination, 30 s | 338,283 | 0 | 0 |
| no false elimination, as_of | 480,444 | 0 | 0 |
| after | 100,264 | 0 | 0 |
| true coverage | 288,880 | 0 | 2 |
| exact page | 1,053,979 | 0 | 0 |
| paging | 327,582 | 0 | 0 |
| count | 70,644 | 0 | 0 |
| forward only | 1,712,852 | 0 | 0 |
| forward only, own | 42,723 | 0 | 0 |
| on time | 262,921 | 26,530 | 1 |
| old disk | 176,078 | 0 | 0 |
| heals | 456 | 0 | 0 |
| writes | 135,510 | 0 | 0 |
| errors | 123,616 | 0 | 0 |
| membership | 289,220 | 0 | 4 |

All violations are those above. Nearly all excuses are of planners that were paused. Two runs, of 50 nodes, had no fault but a tenth paused for 8 s and for 35 s: one of
about 26,600 replies from running planners was late, 228 ms past its deadline, just after a pause. In the two overloaded runs, 1,575 were late and excused by stalls.

## The stricter checker on separate machines

Someone who wrote neither the nodes nor the checker ran 30 nodes on five virtual machines of 2 AMD EPYC cores, and the recorder on a sixth of 4.
They stood in three sites, with emulated round trips of 80, 140 and 200 ms. Each run took 330 s, with `record` and `judge --own-clocks`:

- Power cuts of one machine, four times, and of all five at once. They dropped what had not been synced.
- One machine paused for 38 s, and another for 6 s. Only the pauses had `down` notes.
- Three partitions of 42 s: one machine from the rest, two from three one way, and a whole site.
- Clocks 7 minutes fast, 5 slow across a restart, and 4 slow. All were set right at 186 s.
- After the last cut, that machine was replaced by a new one with an empty disk.

Seed 401 ran at f430845, and the new machine's nodes refused to become ready until they accepted the loss. Seed 402 ran at dc23db9 with mirrors.
There they caught up in 8 s and lost nothing, so `old disk` had nothing to judge. There were no other runs.

**Both runs failed `on time`.** No page, count or coverage was wrong, and no write was lost.

| check | judged, seed 401 | judged, seed 402 | excused | violations |
| --- | --- | --- | --- | --- |
| saved | 250,811 | 225,348 | 0 | 0 |
| deleted | 34,774 | 25,436 | 0 | 0 |
| deleted in flight | 2,532 | 3,062 | 0 | 0 |
| no false elimination, 30 s | 67,417 | 55,998 | 0 | 0 |
| no false elimination, as_of | 59,582 | 56,486 | 0 | 0 |
| after | 23,128 | 14,671 | 0 | 0 |
| true coverage | 42,753 | 42,045 | 0 | 0 |
| exact page | 157,047 | 145,402 | 0 | 0 |
| paging | 58,710 | 53,351 | 0 | 0 |
| count | 10,471 | 10,372 | 0 | 0 |
| forward only | 236,250 | 230,700 | 0 | 0 |
| forward only, own | 7,965 | 7,774 | 0 | 0 |
| on time | 41,810 | 41,129 | 2,131 | **148** |
| old disk | 30,642 | 0 | 0 | 0 |
| heals | 30 | 30 | 0 | 0 |
| writes | 36,281 | 22,640 | 0 | 0 |
| errors | 16,008 | 27,788 | 0 | 0 |
| membership | 42,753 | 42,045 | 0 | 0 |

| violations of `on time` | seed 401 | seed 402 | |
| --- | --- | --- | --- |
| The search had expired during its planner's long pause | 55 | 17 | Up to 235 ms later than the stalls account for, where 100 are allowed. None held a record |
| It was sent to that machine as it woke | 1 | 1 | Refusals, 434 and 186 ms past the deadline |
| Its planner lost power, and never replied | 44 | 30 | The connection broke up to 15 s past the deadline |

**The first two rows are the system's**, and led to a [new order of service](waking.md). The machine woke with over 900 expired searches on two cores, and its last reply
to them came about 1.2 s after the note of its waking, or 0.7 s in the second run. Seed 301 had shown one such case. The short pause caused none.

The third row is a false alarm. The judge now times a hang-up unless a `down` note covers it, and we had followed the manual, which then said that a power cut needs no note.
The histories were not judged again.

With mirrors, about a third of the writes got a 503, against 4% without. Nearly all went to nodes that were recovering or could not reach their mirrors.

## Three excuses fewer

| rule | before | now |
| --- | --- | --- |
| A 404 for a re-keyed archive | Excused at other nodes for 30 s after its first write | Never after that write |
| Its versions | Not judged until 60 s after that write | Always, across the time in which it is not listed |
| `deleted in flight` | Searches | Gets too. They take the same path through the node, which needed no change |
| A removed member counted after 30 s | Always a violation in a complete answer | In a search of other named archives, only once that planner has shown a smaller roster |

The last could have raised a false alarm in `.ci/promises`: a long round cuts a planner off for 38 to 45 s, and the new key may be admitted only at its end.
The new rule excuses just the planner that has never shown that it heard. Each change has doctored histories.

For versions we weighed a high-water mark in each node, which keeps them below 2⁵³. But the new node's own version would then be below what others show for it, if its clock is behind
the old one's. Adding 2⁵³ for each earlier key needs no state. A client that reads floats sees such versions rounded, though never falling.

## Separate machines again

After the [new order of service](waking.md), someone else repeated [that experiment](#the-stricter-checker-on-separate-machines) at da132c0, with `down` and `up` notes for the power cuts too.
Seed 403 is new, and has no mirrors. There were no other runs. The schedule was rebuilt from the earlier logs and histories, which do not show the direction of the one-way partition.
It slipped by up to 4 s, and the long pause lasted 39 to 40 s.

**All three runs failed `on time`.** Every other check held.

| check | judged, seed 401 | 402 | 403 | excused | violations |
| --- | --- | --- | --- | --- | --- |
| saved | 253,870 | 224,210 | 247,042 | 0 | 0 |
| deleted | 35,446 | 23,895 | 33,817 | 0 | 0 |
| deleted in flight | 2,656 | 3,107 | 2,593 | 0 | 0 |
| no false elimination, 30 s | 68,739 | 54,875 | 68,391 | 0 | 0 |
| no false elimination, as_of | 60,454 | 56,192 | 58,159 | 0 | 0 |
| after | 23,059 | 14,415 | 22,771 | 0 | 0 |
| true coverage | 42,986 | 41,820 | 42,125 | 0 | 0 |
| exact page | 158,504 | 143,773 | 154,604 | 0 | 0 |
| paging | 59,663 | 53,217 | 57,414 | 0 | 0 |
| count | 10,542 | 10,307 | 10,393 | 0 | 0 |
| forward only | 236,430 | 229,260 | 235,770 | 0 | 0 |
| forward only, own | 7,971 | 7,726 | 7,949 | 0 | 0 |
| on time | 41,964 | 40,906 | 41,170 | 3,179 | **129** |
| old disk | 26,766 | 0 | 27,754 | 0 | 0 |
| heals | 30 | 30 | 30 | 0 | 0 |
| writes | 36,066 | 22,345 | 35,765 | 0 | 0 |
| errors | 16,151 | 28,138 | 15,949 | 0 | 0 |
| membership | 42,986 | 41,820 | 42,125 | 0 | 0 |

| | before: 401 | 402 | now: 401 | 402 | 403 |
| --- | --- | --- | --- | --- | --- |
| Violations: the search had expired during a pause | 55 | 17 | 17 | 63 | 33 |
| The worst, in ms beyond its stalls | 235 | 156 | 140 | 225 | 170 |
| Violations: sent as the machine woke | 1 | 1 | 0 | 0 | 0 |
| Violations: a hang-up by a power cut | 44 | 30 | 6 | 4 | 6 |
| Waiting and unexpired at a waking: late, with no excuse for stalls | 10 of 26 | 6 of 20 | 0 of 25 | 2 of 29 | 3 of 28 |
| The worst, in ms past the deadline | 903 | 531 | 56 | 273 | 412 |
| Arrived within 2 s after a waking: late, with no excuse | 5 of 128 | 2 of 123 | 0 of 117 | 2 of 136 | 3 of 123 |
| The worst | 434 | 414 | 88 | 348 | 225 |

**The new order helps the searches that can still be on time, but does not save them all, and does nothing that we can see for the expired ones.**
Six nodes on two cores woke with about 900 expired searches, and took 0.6 to 1.1 s to answer them. Each of the 113 violations had opened a new connection, and was answered 100 to 225 ms
after its last stalled ping. None asked anybody or held a record. One followed the short pause. With a round trip of 140 ms the meter sees no stall under 165 ms, so many of them
may have stood in a further stall that it missed.

A waking is timed by the first reply or ping from that machine. Timed by the `up` note, about 0.1 s sooner, 9 of 88 unexpired searches were late in place of 5 of 82, by up to 457 ms.

The 16 hang-ups are false alarms that a note cannot prevent. It must follow the cut, ours took about a second, and these connections broke 3 to 326 ms before it.
Another 36 replies looked late in the first seconds, by one round trip that the recorder had not yet measured, and were excused. The judge was not changed.

### Promised, and not judged

Besides what the [manual lists](../docs/history-checker.md#what-it-does-not-check), these are new since 87f09f0:

- **A write whose client hung up is dropped.** The recorder waits 75 s, longer than any pause, and the judge lets an abandoned write happen at any time.
- **A waking planner serves the live searches first.** Its stalls excuse them, as they did all ten above. Nor is an expired search checked for asking nobody.
- **A newcomer's records never get a 404, and a version never falls with a new key.** Only `nemesis --members` tries these, and only for a name that was a member before.
- **A start needs half of the members**, and the limits for folders from an alliance of one or two. No history rolls a folder back across a reset of its witnesses.
- **A node that stops during a load spoils few searches.** Needless asks and refusals are never a violation.
- **Refusals for lack of room, serving the cheapest first, and late damage.** The load causes none of these.

## An outside check of copies, spans and full disks

The promises were listed again from the contract and the manual alone, and judged by `tidebench judge` and by three clients that share no code with the product:

- One that keeps every version of every record, and bounds what each reply may hold.
- One that draws words, phrases, prefixes, stems and times from the records that it wrote, and compares each page with a scan. It ran at 36 nodes that keep no spare filters, so that they probe.
- One that makes a machine of a network, UTS and mount namespace, with its own host name, machine id and boot id, and plays restarts, moves and copies in alliances of 1, 2, 3 and 8.

The second flagged doctored replies, and the third finds the old answers of 1a33730's copied nodes and mirrors at once.

| cases / violations | one machine, 2ec2cd8 | six machines of two cores, 3e203ea |
| --- | --- | --- |
| Saved | 274,674 / 0 | 576,122 / 0 |
| Deleted, also in flight | 21,982 / 0 | 48,038 / 0 |
| No false elimination | 143,305 / 0 | 268,533 / 0 |
| True coverage | 45,931 / 0 | 76,779 / 0 |
| Forward only | 29,284 / 0 | 284,986 / 0 |
| On time, second judge | 58,550 / 0 | 36,479 / 0 |
| On time in a flood, second judge | 10,078 / **6** | 10,089 / 0 |
| Archives with a match, by the scan, under faults, damage, full disks and a rolling upgrade | 239,979 / 0 | |
| Scenes with a copy beside its original | 104 / **7** | |
| Folders, mirrors and backups of three releases | 855,609 / 0 | |

On six machines of one core, which the same load kept saturated, two earlier commits sent 312 of 54,243 replies late.

| found | outcome |
| --- | --- |
| A node or mirror that had stopped cleanly could not start on a full disk, for want of room for `pid` | Fixed |
| Seed 771300273 of `TestMirrors` at a459b3a: a reset of the witnesses released a waiting write, and a mirror's first process answered without it | Fixed, and pinned by `found-reset-while-a-write-waits` |
| Under `anything`, a copy of a cleanly stopped folder runs beside its original, and each misses the other's writes. In an alliance of one, so does a folder that never ran, from its mirror. These are the 7 | Not fixed |
| A start waits for `vouch` after a loss of power that changes the host name | [Fixed](bugs/needless-vouch.md) under `manifest` |
| So does a move after a clean stop, if that process had followed a crash and never reached its mirror | Fixed |

Every changed test was read. Six changes were weaker and were undone: the test of released folders vouched for any that waited, the lone founder's exemption outlasted the cut, and four workloads of the
admission controller had been eased. Running the old workloads on the new controller showed that a stall of 0.2 s refused searches in an alliance of 64.
The exemption itself stays. Its argument holds, but the false elimination that it excuses could be cured, at the price of never ruling out such a founder.

Two runs were spoilt by the check itself. A `note down` made before a power cut gives false violations, so the processes are now frozen first, then noted, and then cut. And one run lost its folder to a clean-up.

**After handshakes began to take turns** (aa6f240), 14 histories with new seeds, on one machine, had no violation by any judge. Nine had mirrors, and four had members of 1a33730. Eight shared a saturated disk, where one
ended early in a `steward remove` and 334 replies were late with only a stall to excuse them. The six on a RAM disk had none such. Of 14 restarts among 30 nodes, with a third paused or stalling, or 400 silent or half-made
handshakes at the port, 13 were ready within 1.6 s. The other waited for as long as three of its six witnesses were away, as the [quorums](../docs/pledges.md#quorums) require, and as a node does when they are simply dead.
A build that keeps the turn while it waits for the peer took over 10 s in all 14 such scenes of 12 nodes, and passed both controls.
