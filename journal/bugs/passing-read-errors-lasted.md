# Read errors that had passed still counted as damage

**Found by** the independent tester of disks (disks-9, disks-11).

**How it showed.** After 3 s of read errors a paired node stayed `recovering` with every write on its disk. Another kept a sound segment out of merges, and `purge` never ended.

**Cause.** Each verdict was made once. We found the same in a start's survey of its folder, and in the lists of deletes behind `/changes`.

**Fix.** A node leaves `lost` once it has reached what its mirror had shown. A ruined segment and a damaged folder are tried again after 10 s, and then ever more seldom, down to once an hour. A purge tries the segment at once.
A list of deletes is given up only after a minute of read errors.

**Cost.** A segment that is really damaged is read, and logged, again each hour.

**Test.** `witness.TestANodeThatReachesWhatItsMirrorHadShownIsNoLongerLost`, `store/passing_test.go`, and the two `LooksAgain` tests of `mirror`.
