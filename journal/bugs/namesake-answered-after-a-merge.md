# After a merge, a node with no records answered for its namesake

**Found by** the independent tester of stewards.

**How it showed.** A steward admitted a node through a member that was cut off. The node was made anew, and another steward's admission of that one settled. It acknowledged a write. The merge then kept the first key, and once that node ran, searches were `complete` without the record.

**Cause.** A merge orders the sides by length and digest, and skips a second admission under one name. The node that stayed took itself for a plain newcomer.

**Fix.** The roster marks a member whose name another key was skipped for. Unless its admission had settled before the merge, it waits for `vouch`, and says what a steward should do. Until then its archive is missing.

**Cost.** Such a member needs `vouch` at its first start even if its namesake never ran. One that runs an earlier release keeps the bug.

**What failed.** The first version asked whether its last reset had settled too. The independent tester of the fixes showed that the right node then waited after a later reset.

**What remains.** The settled node may still be the one that is left out, and nobody tells it. Two runs in which opposite sides settled give a third member the same entries, and all members, of earlier releases too, must make one roster of those.
Its disk is whole, and a second admission brings its records back.

**Test.** `witness.TestTheNodeThatAMergeKeepsOfTwoNamesakesWaitsUnlessItHadSettled`, and `roster.TestKnownMergeThatLeavesOutASettledNamesake` for what remains.
