# A boat with a full disk forgot deletes that it had not forwarded

**Found by** the independent tester of full disks (buckets-1).

**How it showed.** A boat acknowledged a delete, and its disk filled before the next `forward`. That command then stopped, since the node could not tell what had changed. After `--from start` the shore kept the deleted record for good.

**Cause.** A flush that found no room for its list of the gone raised the horizon, so that it could go on and free space. That rule was older than forwarding, and did not ask how far the changes had been sent.

**Fix.** A list that reaches past that place is never given up. The flush saves it without joining it to earlier lists, or fails and leaves the deletes in the log.
If the flush writes no segment, the list may draw on the disk's reserve, so a full boat whose new records are all deleted still frees their space and ends a purge.

A mirror does not know that place, and so gives up no list. At first it did, and the independent tester of this fix lost a delete at a full mirror that led (listings-3).

**Cost.** If that list does not fit either, the log stays and a purge waits, until there is room or the deletes are forwarded. Deletes, and merges of the segments that were flushed before, go on.
Any full mirror has that cost, whether or not its archive forwards. The last tester showed that it is an outage (spare-1): a list of 4 MiB never fits the reserve, so the mirror frees nothing, and later deletes spend the reserve and get a 503.
We kept the rule, since the old bug was a wrong answer. A cure needs the node to tell its mirror how far it has forwarded. `datadir.TestKnownFullMirrorThatKeepsItsLogForAListOfDeletes` is expected to fail.

**What failed.** At first such a list was never joined to earlier ones, so each start with a waiting purge kept one more of the reserve's eight files. The independent tester of this fix stopped a boat that way in six starts (listings-2).
The joined list is now tried first: `datadir.TestListsOfUnforwardedDeletesAreJoinedOnAFullDisk`.

**Not built.** Letting every list draw on the reserve. A flush whose segment does not fit would borrow at each retry, and another program could take a little of the reserve each time.

**What remains.** A node with nothing left to forward still gives the list up, and cursors then get a 410.

**Test.** `datadir.TestAFullDiskForgetsNoDeleteBeforeItIsForwarded`. `datadir.TestKnownFullDiskThatForgetsDeletes` is expected to fail.
