# A clone from amid a change of witnesses kept its lease

**Found by** a model of leases, and then shown in the simulation: 3 of 3 seeds, among 8 members.

**How it showed.** A clone started from a snapshot with a pending pledge, and was cut off with three of the old witnesses just after its check. The node, which had committed that pledge, started with four of the new ones and acknowledged a delete. The clone went on returning the record, in complete answers.

**Cause.** The key's lease counted only the committed witnesses. The node's claim shut out only the new ones, and a lease quorum of the old set need share nobody with them.

**Fix.** While a pledge is pending, the lease comes from both sets, and a successor's wait begins once a claim quorum of both hold its claim.
The process that proposed the pledge counts the new set's lease from that moment, since no copy can have known of it earlier. Otherwise each change would refuse searches for a round trip.

**The same kind elsewhere.** A node with no committed witness needed no lease at all while its first ones were pending, so such a clone answered for ever. The first cure that was tried left that open.
The register's lease already takes the oldest of every setup in force, a committed round is one of all its setups, and an unpaired mirror asks both sets. Those three were read, and not changed.

**Cost.** A node whose pending witnesses mostly fall silent loses its lease, though the old ones answer. Its writes had already stopped.

**Tests.** `sim.TestACloneFromAmidAChangeKeepsNoLease` and `sim.TestACloneFromBeforeTheFirstWitnessesKeepsNoLease`.
