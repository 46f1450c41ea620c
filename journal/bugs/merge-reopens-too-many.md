# A merge can stop the healthy majority, or a leading mirror

**Found by** the independent tester of larger alliances. **It is open.** No write was lost, and no answer wrong. 0.4.0 has it too.

**How it showed.** Through a member that was cut off, a steward admitted one member and removed two of nine. The majority admitted another. One node was down at the merge. Six others then stayed `recovering` until it returned. If the down node was the newcomer, its leading mirror stopped answering. The same removals without a fork did neither.

**Cause.** The merge gives a member another ID, so every node of that side reopens at once, as at a start.

- A running node answers with three of its six witnesses. A start needs four, and two are removed and one is down.
- A witness that starts catches up from four others, or from the leader. Only three others remain, and a mirror needs five to append.
- A pledge names witnesses by ID. One that named the renumbered newcomer now names the other side's, whose first start waits for every member. That costs a further witness.

**What failed.** The closed witness handed its claim, and the registers on which it had caught up, to the reopened one. After 10 s without a read quorum, the check passed on three witnesses that still showed that claim. In the tester's script all six nodes became ready. But the same story in the simulation, where the newcomer had become a witness, left them `recovering`. The mirror stayed silent too, for a reason that was not found. That was too little for a weaker check of the disk, so it was dropped.

A second attempt did not reopen a node that keeps its own ID. In the simulation the six founders that remained and ran then stayed ready. But neither newcomer was ready two minutes after the merge, even with no node down, where today both are. And the mirror was no longer ready even once its node ran. The likely cause is that the others' tables still held one newcomer's state under the other's ID. That could also rule out an archive by another's manifest, so it was dropped.

**What is left to try.** Without reopening, every table by ID must forget the IDs that change: those of the view, gossip, links, wards and planner. And a pledge should name keys, which changes the protocol.

**Tests.** `sim.TestKnownMergeThatStopsTheMajority` and `sim.TestKnownMergeThatStopsALeadingMirror`, which are expected to fail.
