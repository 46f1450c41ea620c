# Under the setting `anything` a node lost writes unseen, and ran beside its clone

**Found by** earlier testers, and kept as known issues. An independent tester showed the loss on real processes (again-2), and that such a node ignored its mirror after a restore (again-1).

**How it showed.** A node acknowledged a write while the other member was off, and went back to a snapshot. It was ready, and gave 404 for the record.

**Cause.** The setting let a member write with no witness and no lease. Its snapshot then reads just what its reboot reads, so [no cure keeps such writes](unwitnessed-rollback.md).

**Fix.** Every write of a node that has witnesses waits for them, whatever it pledges. The setting still loads, with a notice, and a new node cannot be given it.
The node keeps the pledge `anything` until it has a new key, since an old copy could write under release 0.4.0. Its first start after the upgrade waits for `vouch`: the folder may already be such a snapshot.
Writes before the check, and the reports that told witnesses of a write afterwards, are deleted. Witnesses still take those reports from members of 0.4.0.

**Cost.** No member writes while cut off, and each of two needs the other. A crew at sea runs a lone node and `forward`. One `vouch` at the upgrade.

**Test.** The story `pledge-anything-is-witnessed`, and `witness.TestAFolderThatWroteUnwitnessedWaitsOnceForItsOperator`.
