# A head that ran from an old copy destroyed the right folder's segments

**Found by** the independent tester of backups and remedies (vaults-6).

**How it showed.** An old copy of a lone head was vouched for by mistake, and took a load. Half a minute later, no shelf had any of the right folder's 1,850 shelved records.

**Cause.** Only `restore` and `accept-loss` had the shelves keep the files that merges replace.

**Fix.** So does each start that finds its folder to be a copy.

**Cost.** After a head has moved, its shelves keep replaced files for a day, and an unfinished `purge` or `shelf accept-loss` must be run again.

**Test.** `remedies.TestAHeadThatStartsFromACopyHasItsShelvesKeepTheirFiles`.
