# A delete that a bucket carries out late breaks a backup

**Found by** the independent tester of backups in buckets (tanks-2).

**How it showed.** A gateway answered a delete of `--keep` with 504, and the server carried it out later. By then a new backup needed that file, and could not be restored.

**Cause.** Files are named by their content, so a name can be used again while its delete is on the way.

**Still open.** No fix was built. Storing the file again does not help, since the delete can come later still. A cure needs names that are never used twice, which is a new format. The next backup replaces the file if it needs it too, and `--verify` names a backup that stays broken.

**Test.** `backup.TestKnownLateDeleteThatBreaksABackup`, which is expected to fail.
