# A node whose writes nobody witnessed missed a rollback, and ran beside its copy

**Found by** the designers and the history checker (K2, K3), and shown on real processes by the independent tester of histories.

**How it showed.** Among one or two members, or under another pledge than `manifest`, a restored folder passed for current and lost acknowledged writes. A copy from a clean stop took writes beside its original.
A loss of power hid the last 10 s from `mark`, so old `data` passed too.

**Cause.** Nothing outside the folder had to know of a write, and nothing told the folder from a copy.

**Fix.** By default each of two members witnesses the other's writes. A node with no such witnesses syncs `mark` before it acknowledges, and waits for `vouch` if its folder is a copy.
[The identity of a file](copy-put-back-in-place.md) tells that.

**Cost.** One of two takes no write while the other is off. An unwitnessed write takes a second sync, which concurrent ones share. A node that takes such writes needs `vouch` once after a move or a restore of its whole folder.

**What failed.** A second mark in the user's state folder was the other candidate. A container with one volume loses it at every restart, and a backup of the home folder includes it.

What remains has two runs that no node can tell apart. In one, a machine reboots. In the other its whole disk goes back to a snapshot, and all who heard of later writes are silent, or there are none.
The node reads the same bytes, inodes and times in both, and must start in the first. So does a lone node that is set up again from its key, which looks like a first start.
A node that reaches its witnesses tells them of each write within a second, and any one write since the snapshot exposes it. Waiting for them would close only that second, since these pledges promise writes while cut off.

The settings `area` and `sealed` have since been [made witnessed](../retiring-areas.md), and so has [`anything`](anything-lost-writes.md), which leaves lone nodes.

**Test.** The stories `witnessed-two-members` and `unproven-copied-folder`, and `witness.TestAnUnwitnessedWriteIsInTheMarkAfterALossOfPower`.
