# A record that was deleted and then hidden stayed in extents

**Found by** the independent tester of the fixes for hidden records (audience-11).

**How it showed.** A public record was deleted, and written again as `own`. Its place and the name of its property were still public after 35 s.

**Cause.** Its segment had been dropped by then. So the write found no earlier version, and the manifest was not rebuilt.

**Fix.** The store remembers at least its last 32,768 deletes since it was opened. A narrower write of one of those ids counts as a hiding.
For earlier deletes, an archive that has any hidden record rebuilds its outline once that is 10 minutes old and a deleted or replaced record has been dropped since.

**Cost.** Memory for up to 65,536 hashes. A busy archive with hidden records rebuilds its outline every 10 minutes. After an earlier delete its word filters keep what they do of any deleted record, until they are next narrowed.

**Tests.** `store.TestHidingADeletedRecordCountsThoughItsSegmentIsGone`, `manifest.TestARecordThatIsHiddenLongAfterItsDeleteLeavesTheOutline`.

**Not chosen.** Counting every new hidden record that follows a merge. A busy archive would rebuild its word filters without end.
