# The simulation's judge blamed six sound seeds of the deep run

**Found by** [the deep run](seeds-of-the-deep-run.md). A seed is named by its last four digits, after 179960308.

| Seeds | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestUnpaired` 6865 | "Did not save r1" | A node lost power during a refill, so the model allowed its disk either of two contents. A copy of that disk was held to the newer | The copy carries the same doubt, until its next start |
| `TestNights` 7534 | "r14 is left out" | When a clone first answers, the model adds its original's unacknowledged writes as the newest. That put a queued record after its own delete, and its confirmation made it binding | It leaves out a value that the original has since replaced by an acknowledged write. That allows fewer answers |
| `TestMixed` 6874, 8105, 8293 and 8850 | "A loss that never happened" | Both disks of a pair went back to before the entry that closed its register. The node cannot know that the entry it lacks was no client's, and the model knew only clients' writes and lapses | The model notes each closing. It takes the report only if both disks went back, and the log ends before a closing that was not given up. The pair must then heal |

**Test.** With these changes alone the six pass in 0.6.0, where 7096 of `TestAlone` still fails with the same message as those four.
Each change has a test in `sim/judge_test.go` that fails without it. None draws a random number, so no other seed's history moves.
