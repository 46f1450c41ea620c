# A record that was deleted and then hidden stayed in extents

**Found by** the independent tester of the fixes for hidden records (audience-11).

**How it showed.** A public record was deleted, and written again as `own`. Its place and the name of its property were still public after 35 s.

**Cause.** Its segment had been dropped by then. So the write found no earlier version, and the manifest was not rebuilt.

**Fix.** The store remembers at least its last 32,768 deletes since it was opened. A narrower write of one of those ids counts as a hiding. An earlier delete leaves what any deleted record does, until the manifest is next narrowed.

**Cost.** Memory for up to 65,536 hashes.

**Test.** `store.TestHidingADeletedRecordCountsThoughItsSegmentIsGone`.

**Not chosen.** Counting every new hidden record that follows a merge. A busy archive would rebuild its manifest without end.

**Expected to fail.** `store.TestKnownHidingLongAfterTheDeleteThatDoesNotCount`.
