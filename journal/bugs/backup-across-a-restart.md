# A backup across a restart let a lost write's token pass

**Found by** the independent tester of the operator's tools (operator-5).

**How it showed.** After that backup was restored and the loss accepted, a search with the token of a lost write was `complete` without it.

**Cause.** The backup copied the node's state after the segments, so it could list an era that began after the backup's last write. An era ended at the start of the next one, though a later one could start lower.

**Fix.** The state is copied as soon as the files are pinned, and the backup begins again if the node restarted meanwhile. An era ends at the lowest later start, which also mends backups that exist.

**Cost.** None.

**Test.** `backup.TestABackupIsOfOneRun`, `witness.TestAnEraEndsAtTheLowestLaterStart`.
