# A witness held 64 MiB for each absent machine, whatever its memory

**Found by** the developers of the register, who recorded it as a limit (K157).

**How it showed.** By reading: a witness of six archives that each lack a machine held 384 MiB, and several times that while it wrote its log afresh. One that was replaced kept its entries for good.

**Cause.** The limit was each archive's, and only its leader applied it.

**Fix.** All of a witness's wards share a sixth of its memory target. Each Report says how much the archive may have, and the leader refuses writes beyond what a quorum have said.
A witness drops entries that pass its room by 16 MiB, which also bounds a leader of 0.4.0. One that no setup names lets go of its entries after a minute.

**Cost.** Where over two of a witness's archives lack a machine, or its target is small, writes are refused before 64 MiB.

**What we did not do.** Dropping entries alone would leave a write in doubt, with every delete behind it. Going by the smallest witness would let one member stop others' writes.

**What failed.** At first deletes had the last MiB of an archive's room. On real processes seven archives overran the budget together, and all their deletes were refused. Deletes may now use most of the 16 MiB.

**Test.** `sim.TestTheBacklogsOfAWitnessShareOneBudget`, `register.TestALeaderKeepsWithinTheRoomOfAQuorumOfItsWitnesses`, `register.TestAWitnessThatWasReplacedLetsGoOfItsEntries`.
