# Shelves gave up records that could be read

**Found by** the independent tester of disks (disks-1, disks-2).

**How it showed.** With 12 bad pages in one copy and one in the other, a segment was never mended, and `shelf accept-loss` gave up all its records. After 2 s of read errors at a shelf's start, it gave up 2,018 sound records of 6,000.

**Cause.** A mending always used the first copy alone, and a file that failed to open was never tried again. A copy with any damage counted as none.

**Fix.** `index.Join` builds the file from the sound pages of all copies and their parity, on any one shelf that has a copy. If that fails, the live records are written anew, and `shelf accept-loss` gives up only those that no copy has. Each survey tries unopened files again.

**Cost.** A mending needs room for each copy and two more files. A shelf of 0.4.0 cannot do it for a later head.

**Test.** `shelver.TestDamagedCopiesAreJoined`, `TestOnlyRecordsThatNoCopyHasAreGivenUp` and `TestAFileThatFailedToOpenIsTriedAgain`.
