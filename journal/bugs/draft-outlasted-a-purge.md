# A draft that a shelf could not remove outlasted a purge

**Found by** the independent tester of failing shelves (racks-2).

**How it showed.** A shelf's disk failed for half a second during a hand-over. A later `purge` exited with 0, and the draft still had the deleted records.

**Cause.** The shelf counted a draft as gone whether or not it was removed. Only a start looked again.

**Fix.** It counts until it is removed, which each survey tries. A purge waits for that count.

**What failed.** The first fix missed a retired shelf, which counted as emptied once it had no segment. The independent tester of that fix showed it (drafts-2). `status` then did not say why the purge waited (late-2), and now does.

**Cost.** A shelf that cannot remove a draft holds up a purge, as it does with any other file.

**Test.** `server.TestADraftThatCouldNotBeRemovedCountsUntilItIs` and `shelver.TestAPurgeWaitsForTheDraftOfARetiredShelf`.
