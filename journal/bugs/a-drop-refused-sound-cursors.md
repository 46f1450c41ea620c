# A dropped admission had sound cursors refused

**Found by** the independent tester of cursors. The [fix for dropped admissions](merge-made-changes-skip-a-delete.md) caused it.

**How it showed.** After new stewards had dropped one admission, `watch` and `forward` of another newcomer got a 400. So did a follower that began later, at a node that lagged or after a page from 0.4.0.

**Cause.** Any dropped key, with any numbering that the roster could not show, counted as proof. The keys are kept for good.

**Fix.** A 400 needs evidence, of one of two kinds.

- The cursor's numbering is the hash of the roster's first newcomers and a run of dropped keys, and it has begun one of those that is no member. If it has begun none, its places move by key, and it takes the roster's numbering.
- The stewards have changed, the roster is not in doubt, and the cursor has a write from an admission that the roster lacks. A newcomer takes no write until every machine has its admission or is in doubt, so that is no lag. This spares a search that names only members, and a cursor from a side of a merged fork.

**What failed.** A 503 wherever the first kind was lacking. It [could last for ever](a-cursor-waited-for-ever.md).

**Cost.** Once the stewards have changed, a sound cursor can get the 400 on the other side of a fork that has yet to merge. So can one with a member that is back under another ID, at a later mirror or from 0.4.0.

**What is left.** A cursor with no numbering passes once another member has the dropped ID. That member gives a 410, which does not name the dropped one. It also passes if it has no write of the dropped member, as one for now may, or if it names only members and another key has that name.
The first fix refused those, but only by refusing every such cursor. So that part is undone.

**Not chosen.** Putting the stewards into the cursor, which changes its format and does nothing for those of 0.4.0.

**Tests.** `planner.TestOnlyACursorThatHasPassedADroppedMemberIsRefusedForGood`, `planner.TestAReaderGoesOnWithADroppedMemberThatIsBackUnderAnotherID`, `api.TestACursorThatMayHavePassedADroppedMemberIsRefused`.

**Expected to fail.** `planner.TestKnownCursorThatMissesADroppedMemberWhoseIDIsTaken`.
