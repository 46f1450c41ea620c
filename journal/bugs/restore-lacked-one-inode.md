# A restore that lacked one inode left a node that could not start

**Found by** the independent tester of backups in buckets (tanks-6).

**How it showed.** `data` was a mount with just the inodes for the copy. The restore failed, and so did every start until an inode was freed.

**Cause.** The folder for the former data was made after the point of no return.

**Fix.** It is made before that, so the restore fails with nothing changed.

**Cost.** A restore that is killed just then leaves an empty folder, which the next one uses.

**Test.** `TestARestoreThatCannotSetTheFormerDataAsideChangesNothing`.
