# A later mirror let a cursor pass a dropped admission

**Found by** the independent tester of cursors.

**How it showed.** A follower had a record of a member whose admission new stewards then dropped. The node refused its cursor. A mirror that was made after the drop gave a complete page, so the copy kept the record.

**Cause.** The refusal needed the dropped keys, and only witnesses tell each other of those.

**Fix.** A change of stewards in the roster is enough for [a 503](a-drop-refused-sound-cursors.md).

**Cost.** Such a mirror cannot tell a drop from its own lag, so it never gives the 400.

**What is left.** It lets the cursor pass if an admission from before the last change of stewards has the dropped ID. That takes a fork, or two changes between pages. That member gives a 410 for a write that it has not made.

**Not chosen.** Sending the keys to mirrors, which changes the protocol.

**Test.** `planner.TestOnlyACursorThatHasPassedADroppedMemberIsRefusedForGood`.

**Expected to fail.** `planner.TestKnownCursorThatMissesADroppedMemberWhoseIDIsTaken`.
