# `--keep` made no room in a full bucket, or after a failed backup

**Found by** the independent tester of backups in buckets (tanks-4, tanks-5).

**How it showed.** A lower `--keep` did not free a bucket that had reached its quota. On a disk, the files of a backup that had not fitted kept later ones from fitting.

**Cause.** A server's refusal did not count as a full disk. Files were removed only if there were more backups than `--keep`.

**Fix.** The codes of Ceph and MinIO for a quota or a full disk count as no room. Files that no backup names are removed whenever a backup does not fit and the latest is sound.

**Cost.** A backup that cannot fit is copied twice before it fails.

**Still open.** Nothing is removed without room for the lock, since two commands could then change the place at once (`backup.TestKnownVaultWithNoRoomForALock`). Nor is anything removed where the archive has no finished backup, since no listing can be checked there.

**Tests.** `s3.TestABucketOverItsQuotaHasNoRoom`, `backup.TestWhatAFailedBackupLeftIsRemovedFromAFullVault`.
