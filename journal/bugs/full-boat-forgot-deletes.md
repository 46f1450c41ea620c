# A boat with a full disk forgot deletes that it had not forwarded

**Found by** the independent tester of full disks (buckets-1).

**How it showed.** A boat acknowledged a delete, and its disk filled before the next `forward`. That command then stopped, since the node could not tell what had changed. After `--from start` the shore kept the deleted record for good.

**Cause.** A flush that found no room for its list of the gone raised the horizon, so that it could go on and free space. That rule was older than forwarding, and did not ask how far the changes had been sent.

**Fix.** A list that reaches past that place is never given up. The flush saves it without joining it to earlier lists, or fails and leaves the deletes in the log.
If the flush writes no segment, the list may draw on the disk's reserve, so a full boat whose new records are all deleted still frees their space and ends a purge.

**Cost.** If that list does not fit either, the log stays and a purge waits, until there is room or the deletes are forwarded. Deletes, and merges of the segments that were flushed before, go on.

**What failed.** At first such a list was never joined to earlier ones, so each start with a waiting purge kept one more of the reserve's eight files. The independent tester of this fix stopped a boat that way in six starts (listings-2).
The joined list is now tried first: `datadir.TestListsOfUnforwardedDeletesAreJoinedOnAFullDisk`.

**Not built.** Letting every list draw on the reserve. A flush whose segment does not fit would borrow at each retry, and another program could take a little of the reserve each time.

**What remains.** A machine that knows of no receiver still gives the list up, and cursors then get a 410. A boat's mirror is such a machine: the independent tester of this fix lost a delete at a full one that led (listings-3).
We had every mirror keep its list, which cured that. But a list of 4 MiB then never fitted the reserve, so any full mirror kept its log and refused deletes, even in an archive that does not forward (spare-1).
We took that out, since `forward` at least stops with an error. A cure needs the node to tell its mirror how far it has forwarded.

**Test.** `datadir.TestAFullDiskForgetsNoDeleteBeforeItIsForwarded`. `datadir.TestKnownFullDiskThatForgetsDeletes` is expected to fail.
