# A sound cursor got a 503 for ever

**Found by** the independent tester of members' numbers (ids-3, ids-4). The [second fix for dropped admissions](a-drop-refused-sound-cursors.md) caused it.

**How it showed.** `forward` and `watch` that began under 0.4.0 waited without end for a member that was back under a lower ID. After a plain `set-stewards`, so did a follower from the side of a fork whose namesake the merge left out.

**Cause.** A machine took a cursor that it could not place for a sign of its own lag. But no later roster could place these.

**Fix.** That 503 is gone. A machine that lags is in doubt, and gives a partial page. One that is not [decides at once](a-drop-refused-sound-cursors.md).

**Cost.** A page from a machine in doubt leaves the cursor with no numbering, and such a cursor can miss a drop.

**Tests.** `planner.TestAReaderGoesOnWithADroppedMemberThatIsBackUnderAnotherID`, `planner.TestANamesakeThatAMergeLeftOutIsNoDrop`, `sim.TestACursorThatHasPassedADroppedAdmissionIsRefused`.
