# After a fail-over, an older sync undid a newer import

**Found by** the independent tester of the seams between fixes (seams-6).

**How it showed.** A sync read slowly, another machine imported a newer file, and the node was killed. The sync went on at the mirror, deleted five rows and undid a correction, with exit 0.

**Cause.** The times of imports are the memory of one process, and "cannot know" was taken for "none".

**Fix.** Before it opens its file, a sync learns the node's reign: its process and epoch. Another reign afterwards counts as a newer import.

**Cost.** One more request. A sync whose first read spans a restart must be run again.

**Test.** `sourcetest.TestASyncThatSpansARestartUndoesNoNewerImport`.
