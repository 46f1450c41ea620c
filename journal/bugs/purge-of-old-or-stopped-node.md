# `purge` passed old data, and could not reach a removed node

**Found by** the independent tester of the operator's tools (tools-5, tools-11).

**How it showed.** After an older backup was restored, it reported a clean folder that held the deleted record as a live one. For a stopped node that a steward had removed, it promised a purge at a start that could never succeed.

**Cause.** Only a mirror was checked for the deletes, and only a running process could purge.

**Fix.** The command checks a node's data against its mark, before and after. If the node is stopped, the command opens the store and does the work itself.

**Cost.** The node cannot start while that runs.

**Test.** `TestAStoppedNodeIsPurgedUnlessItsDataIsOld`.
