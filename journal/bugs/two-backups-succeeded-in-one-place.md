# Two backups both succeeded in one place

**Found by** the independent tester of the operator's tools (tools-8, tools-13).

**How it showed.** Two `backup --to` of one folder both exited with 0, and one overwrote the other. Of two `backup --into` in containers with one host name, the second removed a file of the first.

**Cause.** `--to` only looked whether the folder was empty. The lock of `--into` took an equal host name for the same table of processes, and its holder looked at it only every 30 s.

**Fix.** `--to` claims the folder with a file that only one command can make. A lock names its boot and PID namespace, and is checked on both sides of the save and before each removal.

**Cost.** A command that is killed in another container, or by a reboot, blocks the next for 10 minutes. So does a killed one of 0.4.0.

**Test.** `TestOfTwoBackupsThatFoundAFolderEmptyOnlyOneSucceeds`, `backup.TestALockFromAnotherContainerKeepsAVault` and `TestACommandThatHasLostItsLockRemovesNothingFromAVault`.
