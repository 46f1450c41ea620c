# A node forgot that its mirror had shown it to be behind

**Found by** the independent tester of disks.

**How it showed.** A lone node's disk went back to a snapshot, and it began to copy from its mirror. The mirror died, and the operator dropped it. The node was ready on the old data, without 6,000 acknowledged records, and served a deleted one.

**Cause.** The refill had noted the mirror's last write in `behind`, but only commands such as `backup` read that note. The start did not.

**Fix.** A start counts that write as lost, like one in the mark. `vouch` does not overrule it, and `accept-loss` does.

**Cost.** If that write was never acknowledged, and the mirror is lost during the copy, the node needs `accept-loss` all the same.

**Test.** `witness.TestANodeThatWasFoundBehindItsMirrorWaitsWithoutIt`.
