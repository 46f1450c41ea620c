# A later mirror let a cursor pass a dropped admission

**Found by** the independent tester of cursors.

**How it showed.** A follower had a record of a member whose admission new stewards then dropped. The node refused its cursor. A mirror that was made after the drop gave a complete page, so the copy kept the record.

**Cause.** The refusal needed the dropped keys, and only witnesses tell each other of those.

**Fix.** A write from an admission that a current roster lacks is [enough for the 400](a-drop-refused-sound-cursors.md).

**What is left.** It lets the cursor pass if an admission from before the last change of stewards has the dropped ID. That takes a fork, or two changes between pages. That member gives a 410 for a write that it has not made.
It also does if any member has that ID, and the mirror is in doubt or the cursor has more IDs than the roster. And it misses what a node misses in a cursor with no numbering. A 503 held most of those back, but it had no end.

**Not chosen.** Sending the keys to mirrors, which changes the protocol.

**Test.** `planner.TestOnlyACursorThatHasPassedADroppedMemberIsRefusedForGood`.

**Expected to fail.** `planner.TestKnownCursorThatMissesADroppedMemberWhoseIDIsTaken`.
