# The way back to a backup needs a second `accept-loss`

**Found by** the independent tester of the fixes for emptied mirrors (`emptied-1`). 0.4.0 does not have it. It is still open.

**How it showed.** The manual said to empty both machines, run `restore` and `accept-loss`, and start both. If the mirror had led since the backup, the node stayed `recovering` until a second `accept-loss`.
So did an archive with shelves that was sealed since the backup, where older code [undid the restore](mirror-undid-the-way-back.md).
`/readyz` asked for the command, but first said that the node catches up "once the mirror is connected", while the empty mirror was connected.

**Cause.** The first request cannot cover a write of the mirror's that the node has not heard of. The sealed case was not traced.

**What changed.** Only words. The recipes name the second request, and `/readyz` says that the node catches up from a mirror that still has the writes.
No cure was tried: a first request that covered more could give up writes that a mirror took after it.

**Test.** `sim.TestKnownWayBackThatNeedsASecondAcceptLoss` is expected to fail, and also follows the remedy. No test has the sealed case.
