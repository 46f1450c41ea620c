# The files that were saved once did not bring a node back

**Found by** the independent tester of the manual, with real processes (user-5 and 13).

**How it showed.** With settings from before `mirror use`, a restored node waited for a mirror that it did not know, and advised `accept-loss`. Another did not start, for want of its thesaurus.

**Cause.** The manual had the operator save six files once. They change, and the list was short.

**Fix.** [A backup holds them](../backup-papers.md). If a new folder's settings name no mirror, `restore` prints the backup's: [to set it was unsafe](a-rebuilt-node-undid-revocations.md). If only the roster has a mirror, the node's message gives the `mirror use` command.

**Cost.** See that entry.

**Tests.** `command.TestABackupGivesANewFolderItsPapers` and `guidetest.TestTheRecipeForALostMachine`.
