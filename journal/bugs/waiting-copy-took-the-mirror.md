# A copy that had to wait took the mirror all the same

**Found by** the reviewer who listed the promises, as a contradiction in the manual (X5).

**How it showed.** A node was paused, and a copy of its folder started. The copy rightly waited for `vouch`, but had taken over the mirror. The original woke and exited, so nobody served the archive.

**Cause.** A node greeted its mirror as soon as it had opened its store.

**Fix.** It greets it once it may claim its key at the witnesses, or has found its disk old with no rival, or takes writes unchecked under `anything`. Until then it only reads from the mirror.

**Cost.** A node that cannot reach its witnesses at a start does not fill a wiped mirror until it can.

**Test.** `sim.TestACopyThatMustWaitLeavesTheMirrorToItsOriginal`. The story `pledge-anything-at-a-start` shows that a crew still writes at sea.
