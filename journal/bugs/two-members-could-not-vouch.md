# `vouch` did not let a paired one of two members answer

**Found by** the independent tester of the manual's recipes (recipes-3).

**How it showed.** With the other member down, the archive was missing even from its own searches, and `vouch` changed nothing.

**Cause.** [An earlier fix](vouch-revived-the-mirrors-delete.md) made `vouch` give no lease at any paired node, since the mirror may be writing.

**Fix.** With one witness the mirror can never have a quorum. There `vouch` lets the node answer again, unless its log has an entry in doubt from before its start.

**Cost.** None.

**What we did not do.** The tester proposed that a connected mirror confirm the lease at any size. A copy of that mirror could still be leading elsewhere.

**Test.** `sim.TestNoOperatorIsCalledForWhatTheNodesCanSettle`.
