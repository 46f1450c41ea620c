# A sync that was overtaken undid the newer one's corrections

**Found by** the independent tester of imports and sources (rows-7).

**How it showed.** A slow sync put back a value that a later one had corrected. Both exited with 0.

**Cause.** A sync looked for newer imports only before it deleted.

**Fix.** Once a sync is overtaken it stops at the first record that it would replace. It still adds records, [unless a later sync has begun to write](older-sync-added-deleted-rows.md).
A question before the first write missed a later import from another machine, and no question can be one step with the write. So the node gives a sync a moment before its file is opened, and each request names it. The node keeps the latest beginning of each source's imports, and compares the two as it writes. The sync asks once more after it has listed its deletes.

**Cost.** Up to three more requests for each sync, and the parameter `since`, which goes only to a node that gave a moment. A restart or a change of the lead at any time during a sync now stops it at its next replacement or delete, with exit code 1. Before, only one before its first write did.

**Limit.** A plain import names no moment, so of two the later write wins. A node of 0.4.0 gives none.

**Test.** `sourcetest.TestAnOvertakenSyncUndoesNoCorrection` and `TestASyncUndoesNoLaterImportOfAnotherMachine`.
