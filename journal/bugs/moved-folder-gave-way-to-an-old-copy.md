# Behind NAT, the only current folder exited and advised its own deletion

**Found by** the independent tester of the fixes for pairs (recipes-2).

**How it showed.** An older copy started before the folder that had been moved. The moved one exited with "Delete this copy", and the older ran on.

**Cause.** [An earlier fix](copy-behind-nat-took-over.md) had every copied folder defer from its start. So the first process to link kept the links, even after it had failed its check.

**Fix.** A folder defers only once its check has gone against it, or with a pending `accept-loss`. The message advises keeping both folders, since members do not compare them.

**Cost.** A copy takes the links of its original for the moment of its check. If both folders are recovering, the better one may be the one that exits.

**Test.** `witness.TestAMovedFolderDefersOnlyOnceItsCheckHasGoneAgainstIt`.
