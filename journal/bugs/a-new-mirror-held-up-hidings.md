# A mirror that had yet to connect held up every hiding

**Found by** a seed of the simulation, in `TestFollowing`.

**How it showed.** A node was given a mirror that was down. It took public records, and refused each hidden one with 409, though it already had some.

**Cause.** A mirror counts as one of 0.3.0 until it connects. The refusal keeps an archive fit for such a mirror, but was made also where the archive no longer was.

**Fix.** Only an archive that has never taken such a record refuses. Any other ships nothing to a mirror of 0.3.0.

**Cost.** None.

**Test.** `hiddentest.TestAMirrorThatHasYetToConnectHoldsUpNoHiddenRecord`. The first hidden record no longer waits either, since no mirror that could not enforce it can connect any more.
