# Among three members, a node took no writes if a witness stopped as it paired

**Found by** [rare seeds](paired-seeds.md) (K181).

**How it showed.** Writes waited until that witness was back, although three members bear one off.

**Cause.** The register's first claim needed a read quorum, which is both witnesses.

**Fix.** The process that has just paired begins its register with a write quorum, as long as every Report names its own claim on the node's key.
Any other process first has both witnesses store its claim, so none can have begun the register, and a later one finds it.

**Cost.** None.

**A wrong guess.** We first went by the node's own lease, which a clone waits out. But a clone that has dropped the mirror closes the register without that wait.

**It came back** when other changes moved the simulation's timing. The witness that stopped had already voted for the first entry, so the node led. The other had yet to be caught up, and the replies to the claim served as its poll only until then. They now do for as long as they are fresh.

**Test.** `sim.TestANodeWritesAlthoughAWitnessStopsWhileItPairs`.
