# A node took its mirror's own connection for a copy's

**Found by** us, in the logs of tests on cores that stood still.

**How it showed.** At a slow start a node logged that another process had the mirror's key, and that one must be stopped. There was no copy. Nothing else went wrong.

**Cause.** By the code, and not by a trace: the mirror had two connections for a moment, and hung up one. The node saw only that the other stayed up.

**Fix.** Before it says so, the node reads the refused connection for 250 ms. One that its dialler has hung up is dropped in silence.

**Cost.** A real copy is refused 250 ms later.

**Test.** `mirror.TestACopyOfTheMirrorDoesNotTakeItsLink`.
