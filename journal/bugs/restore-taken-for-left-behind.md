# After a restore, a node's only folder took itself for the one left behind

**Found by** an independent tester of the operator's tools. It came with [the fix for moved nodes](copy-left-behind.md).

**How it showed.** A steward moved a running node that had a mirror, and its operator then restored a backup. Every start exited, and advised deleting the folder.

**Cause.** The mirror knew of a later run than the restored `data` did, and that passed for a run at the new address.

**Fix.** The mirror's later run counts only if `data` is as new as the mark. Otherwise the witnesses decide, and they are compared with the mark.

**Test.** `TestARestoreAfterAMoveOfTheRunningNodeIsNotLeftBehind` in `cmd/tidewater`.
