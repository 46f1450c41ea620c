# A cursor for now was taken for the start, and hid deletes

**Found by** the independent tester of cursors (cursors-1).

**How it showed.** A follower that began while an archive was empty, or down after its first write, was not told of its deletes.

**Cause.** The fix of guards-8 lists no deletes to a reader at sequence 0. A cursor for now can have that place too.

**Fix.** Such a place has a `Lapsed` of 1, which 0.4.0 can read too. Only the true start leaves deletes out.

**Cost.** An empty archive takes about 8 more characters of a cursor. If an archive is missing from the first cursor and no write of it is known, its reader is told the ids of once public records that were hidden earlier. A member that is admitted after the cursor was taken is still read from its start.

**Test.** `store.TestAReaderWhoBeganAtAnEmptyArchiveIsToldOfItsDeletes`.

**Expected to fail.** `sim.TestKnownDeleteAtAMemberThatJoinedBetweenACursorAndItsCopy` and `store.TestKnownCursorForNowThatIsToldOfAnEarlierHiding`.
