# `/network` showed versions that had gone back with the disk

**Found by** earlier testers, and kept as known issues.

**How it showed.** After a rollback of its whole folder, a node showed lower versions of others, and of itself if it reached no witness and its clock was behind. A paired node that was cut off showed less than its mirror had signed.

**Cause.** It showed the versions that it had saved, and those go back with a snapshot.

**Fix.** `/network` leaves a number out until it is confirmed: another member's by a beat from after the start, and the node's own by its check. A paired node leaves out its own while its mirror may lead. The judge's two excuses are deleted.

**Cost.** `manifest_version` is missing for some seconds after each start, and for a member that has been down since then.

**Considered, and left out.** A 503, which would blind `status` just when it is needed.

**What remains.** A lone node, or one that is vouched for, whose disk and clock both went back. It reads what it read at that earlier start.

**Test.** `TestNoVersionFallsOverARestart` and `TestANodeSaysWhenItsMirrorMayHaveALaterVersion` in `cmd/tidewater`.
