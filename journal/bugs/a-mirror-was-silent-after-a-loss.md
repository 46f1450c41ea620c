# A mirror was silent after a loss on the shelves

**Found by** the independent tester of the fixes of shelves and backups (remedies-1).

**How it showed.** After `shelf accept-loss`, the mirror answered no search while the node was down.

**Cause.** The fix that made earlier tokens fail tested all that an ask names. An ask to a mirror also names the owner's first era, which is before every loss.

**Fix.** The node and the mirror test for a loss where they test tokens. The mirror leaves out the last entry if that is its first era. Asks are unchanged, so this serves planners of 0.4.0 too.

**Cost.** None.

**Test.** `remedies.TestALossBesideAMirror`.
