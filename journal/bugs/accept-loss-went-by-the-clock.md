# `accept-loss` gave up later writes if a clock was wrong, and counted none of a pair's

**Found by** two independent testers, with real processes and shifted clocks (lines-1), and by the manual (user-6).

**How it showed.** The command ran on an old copy while the clock was an hour fast. The good folder was used after all, and took writes. The old one was later started by mistake, and was ready without them.
For a paired archive, the log said `writes_lost=0` after five were lost.

**Cause.** The request covered every process that had started by its own time, so two clocks were compared. Entries that the register gave up passed no place that counted them.

**Fix.** The request names a position: the last write that the folder has acknowledged or found lacking. It also covers the last process that ran in that very folder, whose end the command has seen, since a crash can cut the mark short.
A node that has found a loss goes on hearing its other witnesses, so that it names the last write at once. The start ticks in nonces are gone.
Going by the mark's highest incarnation was considered, and is wrong for writes: a start with a fast clock raises that without any witness knowing. It still bounds which processes count as ended.

**Cost.** In a new or rolled-back folder the node must start once before the command has any write to give up. Five stories, the fault runner and the fleet's runner now take that step.

**Tests.** `witness.TestAcceptLossGivesUpNoWriteThatItDidNotName` and `sim.TestTheLossOfAPairIsCounted`.
