# A mirror was ready, and nobody asked it

**Found by** restarting 1,000 pairs on real machines while 6 of 72 were gone.

**How it showed.** A planner had no manifest of one archive whose node was gone. It refused every search, though the mirror had its lease.

**Cause.** A planner asked a mirror only under a pledge that was vouched for, and a mirror published only after a write. Why the witnesses' copy of that manifest never arrived is not known:
in the simulation it does, and that run's links were congested.

**Fix.** A planner with a current roster asks a silent member's mirror with no pledge. Only a paired one answers that, and only if it has the planner's roster.
A mirror also takes the lead once its own view has been unable to judge the archive for 29 s. It does not do so whenever its node is away, since its first manifest costs the keepers new layers.

**Test.** The story `paired-node-gone-and-all-restart`.
