# Commands called a sound folder damaged after shelves had merged

**Found by** retiring shelves under load. Twice `shelf retire` said that the machine did not lead, though it did.

**How it showed.** After a merge on shelves had dropped deleted records, `store.Placements` failed until the head next saved its catalogue. `backup`, `purge` and the `shelf` commands all use it.

**Cause.** It replays only the entries about shelves, so its table lacks recent deletions. The check that a merge keeps the number of live records then failed.

**Fix.** It uses `Table.Rearrange`, which leaves that check to the store.

**Test.** `TestACommandReadsThePlacementAfterAMergeHasDroppedRecords`.
