# A sync removed the only copy of what it had replaced

**Found by** the independent tester of imports (rows-2), by killing the node as it answered a write, or losing that reply.

**How it showed.** The sync replaced 99 records, printed `0 replaced`, and left no saved copy.

**Cause.** A sync that deletes nothing after all removed its copy if it had counted no replacement. A retry counts what its first attempt wrote as unchanged.

**Fix.** The copy goes only if no record was saved in it for a row. No count is asked.

**Cost.** None.

**Test.** `sourcetest.TestASyncKeepsItsCopyThoughNoReplyHasCountedWhatItReplaced`.
