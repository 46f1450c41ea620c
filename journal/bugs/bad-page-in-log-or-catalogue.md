# One bad page in the log or the catalogue cost acknowledged records

**Found by** the developers, who had listed it as a limit (N7).

**How it showed.** With a mirror, the node copied nearly all its files again and lost nothing. Without one it answered 503 until its operator restored a backup or ran `accept-loss`.

| the page was in | `accept-loss` then |
| --- | --- |
| the log | gave up every write from there on, and so brought back what those had deleted. A bulk that only the log named went whole |
| the catalogue | refused, and advised starting empty |
| a list of deletions | gave up that whole segment |

**Cause.** Each of these files had a checksum and no second copy.

**Fix.** Each has a spare, from which a start restores it. A frame goes to the log's spare only once it is durable in the log, so a failed write is never in it. A zeroed last frame, which passed for a crash, is now found too.
An older spare of the catalogue is used only while all its files are there and no later log exists, when it leads to the same records.
If both copies of a commit are damaged, `accept-loss` gives up that commit and keeps the later ones.

**Cost.** Each commit is written twice, the second time with no sync. A save of the catalogue takes two more syncs. The log's bytes are on the disk twice.

**What failed.** Parity within the log would have to be rewritten at every commit, and a crash may tear it. Syncing the spare would double each write's wait.
So after a loss of power the spare may lack the newest frames. If those are damaged in the log too, the node knows from its mark or its witnesses that its disk is old.

**Test.** `store.TestABadPageOfTheLogTheCatalogueOrAListOfDeletionsCostsNothing`, `store.TestMendingFromASpareMayBeCutShortAtAnyStep`, `store.TestAnOutdatedSpareCatalogueIsNeverUsed`, `store.TestAnUnreadablePageOfTheLogIsDamage`.
