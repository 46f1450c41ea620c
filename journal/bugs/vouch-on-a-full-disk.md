# `vouch` failed on a full disk

**Found by** the independent tester of the operator's tools (tools-12).

**How it showed.** The node advised `vouch`, which failed for want of room, so the node could not answer while its witnesses were off.

**Cause.** The command wrote its file without the reserve.

**Fix.** It draws on the reserve, as a start does.

**Cost.** None.

**Test.** `TestVouchWorksOnAFullDisk`.
