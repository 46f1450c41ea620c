# A lower `--keep` could not free a full backup disk

**Found by** the independent tester of interrupted commands (cuts-7).

**How it showed.** Once the disk of `backup --into` was full, every backup failed, and no command removed one.

**Cause.** `--keep` removed backups only after a new one had fitted.

**Fix.** A backup that meets a full disk removes all but the last `--keep` finished ones, and tries once more. It first reads the latest, and removes none unless that is sound.

**Cost.** The older backups are gone even if the second try fails too.

**Limit.** The disk still needs a block for the lock.

**Test.** `backup.TestALowerKeepFreesAFullVaultIfItsLatestBackupIsSound`.
