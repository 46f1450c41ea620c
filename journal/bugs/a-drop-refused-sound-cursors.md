# A dropped admission had sound cursors refused

**Found by** the independent tester of cursors. The [fix for dropped admissions](merge-made-changes-skip-a-delete.md) caused it.

**How it showed.** After new stewards had dropped one admission, `watch` and `forward` of another newcomer got a 400. So did a follower that began later, at a node that lagged or after a page from 0.4.0.

**Cause.** Any dropped key, with any numbering that the roster could not show, counted as proof. The keys are kept for good.

**Fix.** A 400 needs proof: the cursor's numbering is the hash of the roster's first newcomers and a run of dropped keys, and it has begun one of those that is no member.
With no proof, in an alliance that has changed stewards or dropped a key, a machine gives a 503 if the cursor has begun an ID that it lacks, or that was given out since the change.
A cursor with no numbering gets that only for a write at an ID that the machine lacks.

**Cost.** In such an alliance a sound cursor can wait until a machine has caught up, or a fork has merged. Where proof never comes, the 503 lasts, and its message says what to do then.

**What is left.** A cursor with no numbering passes once another member has the dropped ID. That member gives a 410, which does not name the dropped one.
The first fix refused it, but only by refusing every such cursor. So that part is undone.

**Not chosen.** Putting the stewards into the cursor, which changes its format and does nothing for those of 0.4.0.

**Tests.** `planner.TestOnlyACursorThatHasPassedADroppedMemberIsRefusedForGood`, `planner.TestAReaderGoesOnWithADroppedMemberThatIsBackUnderAnotherID`, `api.TestACursorThatMayHavePassedADroppedMemberIsRefused`.

**Expected to fail.** `planner.TestKnownCursorThatMissesADroppedMemberWhoseIDIsTaken`.
