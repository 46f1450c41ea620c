# A trial of hints, and of a planner's backlog

**Status: a record** of the code of its time.

A tester who wrote neither tried [hints](hints.md) and [the new rules of admission](busy-planners.md). **No answer was wrong. The estimate of a planner's own backlog had two faults, both mended in ec7c3caa.**

## Hints

| Trial | Result |
| --- | --- |
| 12,000 random searches among 200 members in the planner's harness, each held to a scan. Keepers lied, withheld proofs, garbled or replayed replies, were slow, or fell silent at once or after their hints. Searches had areas, spans, cursors, counts and limits of 1 to 100. About half got hints | None was wrong. With all owners up and a deadline of 750 ms or more, one was incomplete: some owners took 400 ms a trip |
| 2,000 searches with one member in 30 down, with hints and without | 552 were incomplete either way |
| 170 real nodes with 800,000 records, of which 21 ran 0.5.0. Wide searches beside writes, and then with seven nodes paused | None of 1,240 checked answers was wrong. Few of these had enough targets for hints |
| The same nodes, and 600 searches for common words at a new planner and at one of 0.5.0 | All were complete, and alike. In 295 over 128 archives were eligible, and 153 probed a keeper of 0.5.0 |

Hidden records and stale keepers were only read for: a hint never enters a judgement, and only proofs rule out or outrank. No keeper was short of memory.

## The backlog

A planner takes a delay that nearly all replies have for its own, by their dates.

- **A reply was dated before its work.** So the slow shelves at the end of a wide search passed for a backlog at the planner. What that cost on real machines is unknown: the run at 25 billion had it.
- **Clocks that were set back together passed for one too,** for 500 times the step. After a step of a second, as at a leap second, a planner in the harness completed a tenth of its searches for the 110 s that we watched. A reply that seems older than its search now resets the estimate.

A step that is shorter than a search still fades slowly. The price of entry, the cap on small writes and the hand-over of refused searches were read, and not run on real processes.
