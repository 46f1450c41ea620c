# A superseded node filled an emptied mirror

**Found by** ledger-2 on real processes, and by seeds 8120 and 8508 of `TestUnpaired` (K384). 0.5.0 has it too.

**How it showed.** A clone took over from a node that was cut off. The mirror, which was not paired, lost its disk, and the original reached it first. The mirror was then ready without an acknowledged write, and the real node refused every write, since their histories differed.

**Cause.** Only the mirror's own history could say that the original's run was superseded. `Leader.compare` filled a mirror whatever the node's standing.

**Fix.** A node that is not paired holds a new session back until it has passed its check and has its lease. No successor writes before that lease has ended. The comparison still comes first, so a node that is behind or superseded learns that at once.
A session that has begun goes on without the lease: its mirror can have met no successor since. A paired mirror shows only what the witnesses confirm, and needs no such rule.

**Test.** `mirror.TestANodeWithNoLeaseFillsNoMirror`, for an empty disk and an old one.

**Cost.** A node that is cut off from its witnesses, or has yet to pass its check, neither fills an unpaired mirror nor brings it a roster.
