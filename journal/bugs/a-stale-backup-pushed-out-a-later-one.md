# A stale backup pushed out a later one

**Found by** the independent tester of earlier leads (suspects-14).

**How it showed.** A stopped node was backed up with `--allow-stale --keep 1` after its mirror. That removed the only backup with the mirror's write.

**Cause.** `--keep` and `restore` ordered backups by when they were made.

**Fix.** A backup records that it may be stale, and its epoch. It then counts as earlier than those with a later epoch or write. That holds [within one history](backups-were-ordered-across-histories.md).

**Cost.** `--keep N` can leave one more backup, until the next.

**Test.** `backup.TestAStaleBackupPushesNoLaterOneOutOfAVault`.
