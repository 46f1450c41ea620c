# A mirror with an old folder showed its own archive at version 0

**Found by** the [check of fail-over and shelves](../check-of-fail-over-and-shelves.md).

**How it showed.** Just after a start from an old copy of its whole folder, a mirror's `/network` gave its own archive the `manifest_version` 0.

**Cause.** A mirror sees its archive as any planner does, and its `versions` went back with the folder. It answered before it had heard any gossip.

**Fix.** It waits until it has every version that its node lists. After 4 s another neighbour's listing will do, and with none it gives a 503.

**Test.** `TestAMirrorThatForgotItsVersionsShowsNoLowerOneOfItsArchive`.
