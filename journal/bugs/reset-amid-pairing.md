# A reset of witnesses stops a node that restarted while it was pairing

**Found by** the simulation: seed 292 of `TestFollowing`. **Part of it is open.** It loses nothing, and gives no wrong answer.

**How it showed.** A node restarted between its pledge to pair and its register's first entry. It answered for half a second, and lost its lease on a lossy network. Four seconds later its witnesses were reset, and it asked for `vouch`. The judge called that needless.

**Cause.** The node was right. An earlier process may have sent the first entry to the mirror alone, which can then lead once the node's lease has run out. The manual asks for `vouch` at a node that was not answering at its reset.
The judge took a process that had ever answered for one that was answering then.

**Fix.** The judge also counts a process as not answering if, when the reset reached it, it was paired, had no open register and held no lease. It demands the same of all others as before.

**What failed.** Letting the node go on. In the same state, the first test has the mirror acknowledge a write that the node lacks. With that cure planted, the node there ends up fenced.

**What stays.** The node also waits if it does hold a lease, in the moment before it stores the first entry. A lease does not keep the mirror from leading later, among former witnesses that miss the reset.
The node would have to begin and close the register among those first. That was not built, and the judge still fails such a run.

**Test.** `sim.TestANodeThatLostItsLeaseAmidPairingWaitsAfterAReset`, and `sim.TestKnownResetOfANodeThatAnswersAmidPairing`, which is expected to fail.
