# A node whose refill was cut short stayed lost

**Found by** the simulation (seed 305 of `TestMixed`).

**How it showed.** A paired node lost power while it copied from its mirror. It then started before the mirror was back, and stayed `recovering` until it was restarted.

**Cause.** A start could go on without the mirror, although the folder had a note of a later write there. Only a start copies.

**Fix.** A start waits for the mirror until the data has reached that write, unless a loss is accepted.

**Cost.** The node is no witness meanwhile.

**Test.** `mirror.TestANodeWhoseCopyWasCutShortWaitsForItsMirror`.
