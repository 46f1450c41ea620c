# A delete that a bucket carries out late breaks a backup

**Found by** the independent tester of backups in buckets (tanks-2).

**How it showed.** A gateway answered a delete of `--keep` with 504, and the server carried it out later. By then a new backup needed that file, and could not be restored.

**Cause.** Files are named by their content, so a name can be used again while its delete is on the way.

**Fix.** Storing the file again does not help, since the delete can come later still. So `--keep` first stores the list of its deletes in `spent/`, and sends each as a single request. A name that had no clear reply stays on the list, as do all if the command dies.
That content is stored under a spare name from then on. Names that are never used twice were rejected, since 0.6.0 could then restore no backup.

**Cost.** Two more requests for each prune, and a listing for each backup. Release 0.6.0 cannot restore a backup that has a spare name, and does not heed the list.

**Test.** `backup.TestALateDeleteBreaksNoBackup`. It replaces the test of the known issue, whose bucket answered that it had deleted a file and had not. No client can allow for that.
