# A followed table saved copies of itself with no bound

**Found by** the independent tester of imports and sources (rows-2).

**How it showed.** At each read a row left the query, and a computed column changed in the others. Twenty reads of 70 MB left 1,103 MiB in `saved`.

**Cause.** Replaced and deleted records shared a file, and a file with a deleted record was exempt from the bound. The count was in memory, so it also missed failed loads and earlier runs.

**Fix.** A followed source saves the two apart. The copies of replaced records are bounded by listing the folder. Those of deleted records stay, and no further copy is made once they take more than the disk has left.

**Cost.** Undoing a read takes two imports. On a disk that is short of room, the source fails until copies are moved.

**Test.** `sourcetest.TestAFollowedSourceSavesWhatItReplacesApartFromWhatItDeletes` and `importer.TestOnlyTheNewestCopiesOfReplacedRecordsAreKept`.
