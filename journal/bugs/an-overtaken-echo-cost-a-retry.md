# An overtaken echo cost a start a retry

**Found by** `sim.TestAJointRestartNeedsNoRetry`, once a change to gossip had moved its timing.

**How it showed.** Two of 30 joint restarts of three members were not ready within 100 ms.

**Cause.** A witness's inbox keeps one echo from each sender. It kept the last to arrive, which could answer an earlier tell.

**Fix.** A tell or an echo does not replace a later one of the same process. It costs nothing.

**Wrong guess.** That the tell was the one overtaken.

**Test.** The same.
