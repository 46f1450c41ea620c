# A key that could not be read stopped every backup

**Found by** the reviewer of [the backup's papers](../backup-papers.md), on real processes beside 0.6.0 (review-restore-1).

**How it showed.** `backup` exited with 1 and saved nothing, for an account that may read the data but not `node.key`, and for a damaged key. 0.6.0 backed both up.

**Cause.** The settings are encrypted under that key, and any error in gathering them ended the command.

**Fix.** It says that the backup will lack the settings, and saves the records and the roster.

**Cost.** Such a backup needs settings that were saved apart, as one of 0.6.0 does.

**Test.** `command.TestAKeyThatCannotBeReadStopsNoBackup`.
