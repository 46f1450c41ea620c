# A node that was rebuilt with new tokens left the old ones valid at its mirror

**Found by** the independent tester of interrupted commands (cuts-3).

**How it showed.** The node's folder was made again from a backup while the mirror was away. The mirror later let the old token read `own` records and delete.

**Cause.** A new folder took its tokens for those that the mirror had, and so did not log them.

**Fix.** The log may leave out only tokens that a mirror has taken from this folder. A node that has led for 3 s without that logs them, and [at once](brief-run-kept-old-tokens-alive.md) if its mirror is away.

**Cost.** One entry, if a paired node first starts without its mirror.

**Test.** `hiddentest.TestAFormerWriteTokenDoesNotWriteAtAMirrorThatWasAway`.
