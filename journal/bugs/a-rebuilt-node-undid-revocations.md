# A rebuilt node brought back revoked tokens and a removed mirror

**Found by** the independent tester of the operator's recipes (recipes-2 and 3), and by the reviewer of [the backup's papers](../backup-papers.md) (review-restore-2), on real processes.

**How it showed.** With token files from before a change, a revoked reader got an `own` record at both machines, and a revoked write token deleted one. With settings from before a drop, the former host of a mirror got later `own` records and the new write token. It got that token even with current settings, since `restore` gave those the mirror of an older backup.

**Cause.** The files always counted as newer than the log and the roster. And `restore` guessed that settings with no mirror were the older ones.

**Fix.** The log keeps the digests of the last 500 revoked tokens. A folder from which no mirror has taken tokens does not run with one of those, or with a mirror that the roster has removed or replaced, and names the file. A paired mirror refuses such a token even from its node, which may send it before it has caught up. `restore` only prints the backup's mirror.

**Options.** To refuse a revoked token for good would break the operator who takes one out for a week. So the folder that was in use may still name it again.

**Cost.** The entry of a change of tokens grows by 18 bytes for each revoked one, in a form that a mirror of 0.6.0 passes over. A node of 0.6.0 drops that list. A token that is named again works at the mirror only once the node has logged that. A removed mirror must be admitted again before it can refill a new folder.

**Still open.** A node that is not paired logs no tokens (`recipes-2`). A mirror that was only dropped, or whose removal the folder's roster lacks, is still refilled (`recipes-3`). A snapshot of the whole folder does not count as new. Any reload before the node has caught up counts as a change of tokens, and skips the check (`recipes-2`, its second script). By the code, a node that is restored from before the change may take the token for up to 100 ms after it has caught up.

**Tests.** `hiddentest.TestARebuiltNodeBringsNoRevokedTokenBack`, `hiddentest.TestARebuiltNodeDoesNotStartWithARemovedMirror` and `command.TestABackupGivesANewFolderItsPapers`.
