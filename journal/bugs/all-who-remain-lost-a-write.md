# After a removal, one witness with an old disk made a node drop its mirror's writes

**Found by** the independent tester of rosters (rosters-3).

**How it showed.** Among three members, a node was cut off while its mirror acknowledged a write and a delete. One witness was removed, and the other restarted with an empty disk.
The node came back, led at once without those writes, and later replaced the mirror's log with its own.

**Cause.** Where removals make a quorum impossible, all who remain will do, and that counted a witness which had not caught up. But they may share only one witness with the mirror's quorum, so no old disk was borne.
A starting node had the right rule. One that ran all along did not, since before fail-over it could not fall behind.

**Fix.** Once so many are removed that the rest may share just one witness with a quorum of the mirror's, only votes count. If one of the rest has restarted, the node asks its mirror, as it does when all are removed.

**Cost.** In that case the node waits for its mirror, or for `vouch`, and then closes the register and pairs again. It does so even if the witness's disk was sound.

**What would not do.** Leaving out only witnesses that know that they have forgotten. One whose whole machine went back does not know.

**Test.** `register.TestNoQuorumMissesAMirrorsWriteAfterRemovalsAndOneOldDisk` tries 2 to 9 members, with every set of holders and of removals, with and without a reset, and each witness old or empty.
`TestAfterAnyRemovalsANodeHasAQuorumOrTurnsToItsMirror` shows that a way on is left.
