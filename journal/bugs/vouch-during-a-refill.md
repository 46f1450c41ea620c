# `vouch` during a refill had no effect, and said nothing

**Found by** the independent tester of disks.

**How it showed.** The command exited with 0 beside a node that was waiting for its mirror, or copying from it. The node later asked for `vouch` again.

**Cause.** The operator's word names the incarnation in the mark, and a process takes its own only when it opens its data.

**Fix.** Until then the process holds a lock on its folder, which needs no room on a full disk. `vouch` sees that, and fails with the reason. Where a folder cannot be locked, the command behaves as before.

**Test.** `TestVouchFailsUntilARefillHasEnded` in `cmd/tidewater`.
