# An old snapshot still pushed out later backups

**Found by** the independent tester of backups and remedies (vaults-1).

**How it showed.** A snapshot that was backed up with `--keep 1` removed a later backup, and `restore` gave 1 of 6 records. It took a dropped mirror, a snapshot from between two `accept-loss`, or a new key.

**Cause.** Any backup with an epoch passed for one of a machine that was in step, though a closed register keeps its epoch. And a history that the earlier backups did not know counted as the latest.

**Fix.** A backup records whether its machine was heard in step, and has an epoch only while the register is open. Histories that have parted are ordered by the incarnation of their last write, which follows the clock.

**Cost.** If a node loses its whole folder and its clock has gone back, its new backups can count as the earlier ones. The one just made always stays.

**Test.** `remedies.TestASnapshotOfAnAbandonedHistoryPushesOutNoBackup`.
