# A followed source loaded a read from before a fail-over

**Found by** the independent tester of exports and connectors (ports-3).

**How it showed.** The node was paused during a read, and the operator synced the newer table at the mirror. The node woke and loaded its old read. That published a row that had been hidden, and brought back one that had been deleted. `import --sync` kept the first hidden, but added the second too.

**Cause.** A followed source never asked the node for later imports. An overtaken sync stopped only before it replaced a record.

**Fix.** Each read, whole or of the changed rows, greets the node first, as a sync does. A load that meets a restart or a change of the lead before its first write changes nothing, unless the source has no records.

**Cost.** Two dry runs for each read. After a change of the lead during a read, the source shows as failing until its retry, 15 s later. A sync whose node restarts while the file is first read must be run again, even if it only adds rows.

A load that is overtaken after its first write has [an entry of its own](older-sync-added-deleted-rows.md).

**Tests.** `sourcetest.TestAFollowedSourceLoadsNoReadThatAnImportHasOvertaken` and `TestAnOvertakenSyncBringsNoDeletedRowBack`.
