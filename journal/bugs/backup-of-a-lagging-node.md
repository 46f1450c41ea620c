# A node that lacked its mirror's writes was backed up, and called purged

**Found by** the [check of fail-over and shelves](../check-of-fail-over-and-shelves.md).

**How it showed.** The node was cut off, and its mirror acknowledged a write and a delete. `backup` at the node succeeded without them, and `purge` said that no file held a deleted record.
`backup` at the mirror, the only current copy, was refused with the advice to back up the node.

**Cause.** Both commands trusted the node's `mark`, which knows only of the writes that the node has acknowledged. A mirror counted as current only on its node's word.

**Fix.** Either machine of a pair changes `in-step` each second in which it leads or follows, and has a lease. Both commands wait for that.

**Cost.** A small unsynced write each second at a paired node. Its stopped folder, or a snapshot of it, needs `--allow-stale`, and a purge of it ends with an error.

**Test.** `TestOnlyAMachineWithEveryWriteIsBackedUpOrPurged`.
