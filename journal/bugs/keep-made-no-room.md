# `--keep` made no room in a full bucket, or after a failed backup

**Found by** the independent tester of backups in buckets (tanks-4, tanks-5).

**How it showed.** A lower `--keep` did not free a bucket that had reached its quota. On a disk, the files of a backup that had not fitted kept later ones from fitting.

**Cause.** A server's refusal did not count as a full disk. Files were removed only if there were more backups than `--keep`.

**Fix.** Files that no backup names are removed whenever a backup does not fit on a disk and the latest is sound.

**What failed.** We took the codes of Ceph and MinIO for a quota as no room too. The independent tester of these fixes then lost the newest backup, in a bucket whose listings lagged (listings-1).
When room is made, nothing has just been stored by which to check a listing. So we took that out, and no room is made in a bucket.

**Cost.** A backup that cannot fit is copied twice before it fails.

**Still open.** Nothing is removed without room for the lock, since two commands could then change the place at once (`backup.TestKnownVaultWithNoRoomForALock`). Nor is anything removed where the archive has no finished backup, since no listing can be checked there.

**Tests.** `backup.TestWhatAFailedBackupLeftIsRemovedFromAFullVault`, and `s3.TestKnownBucketOverItsQuotaInWhichNoRoomIsMade` for the bucket.
