# A backup trusted the names of files

**Found by** the independent tester of the operator's tools (tools-5, tools-7, tools-11).

**How it showed.** With one wrong bit in the page cache, `backup --into --keep 1` succeeded, removed the sound backup, and left one that `restore` refused. `--verify` passed a folder whose earlier backup was damaged. `restore` succeeded and left a shelf's damaged files as they were.

**Cause.** A file counted as present if something listed its name. A segment's name came from the node's memory, and nothing compared it with the bytes that were stored.

**Fix.** `checked` compares bytes with their name in the pool, on each way in and out. A backup reads every file that it shares, `--verify` reads the archive's other backups, and a restore reads each copy on a shelf. A segment's name covers only its end, so `index.Passing` checks the pages before that against the checksums in it, with no temporary file.

**Cost.** Each backup reads all its files from the folder or bucket. A restore reads every copy of every shelved segment over the network.

**Test.** `backup.TestAWrongPageInMemoryCostsAVaultNoBackup`, `TestABackupSharesNoDamagedFileOfAVault` and `TestVerifyNamesEachBrokenBackupOfAVault`; `shelver.TestARestoreReplacesDamageThatNoShelfHasMet`.
