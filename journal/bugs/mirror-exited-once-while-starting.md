# An emptied mirror exited once while it started

**Found by** `recipes.TestKeepingTheMirrorsSideAfterALoss`, in one run on a busy machine. **It was not reproduced, and its cause is unknown.**

**How it showed.** "The mirror of a0000: exited while starting", with the end of a stack trace. The test showed no mirror's log, so the rest is lost.

**What was tried.** The test then passed 96 times under load, and 12 times with the race detector in the nodes. Two scripts emptied, rolled back, killed and restarted a pair about 380 times under clients, partly with the race detector. No process crashed. They found [another bug](metrics-of-an-opening-mirror.md), which ends no process.

**What changed.** A cluster's test that fails now shows its mirrors' logs too, from the start of any crash.
