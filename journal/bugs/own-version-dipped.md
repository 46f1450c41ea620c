# A node's own version dipped, and two writes shared a token

**Found by** the simulation, whose judge then excused it (K8), and shown on real processes by the independent tester of histories.

**How it showed.** After a rollback within 4 s of a start, `/network` showed a lower version of the node itself. If its witnesses had been reset too, a new write could get the token of a lost one.

**Cause.** An incarnation is a tick of the clock, so two starts in one tick took the same one if the first was forgotten. Most tokens held only that number.

**Fix.** A start takes the next tick, and `/network` waits until that has begun and the witnesses have answered, for 4 s at most. A start that hears a higher version of its own in gossip goes above it before it passes its check. Every token holds 31 random bits of its process. The judge's excuse for tokens is gone.

**Cost.** `/network`, and so `status`, waits up to 4 s after a start. A search with `after` always asks that node, and is refused while it is down, unless its mirror answers. A mirror of 1a33730 refuses such tokens.

**What failed.** One case has two runs that no node can tell apart. In one, a machine reboots at noon and reaches no witness. In the other it had shown a version of one o'clock, and goes back to a snapshot with its clock at noon.
It reads and hears the same, and the contract has it give a number. Starts less than 4 s apart put a version ahead of the clock too. Waiting for the clock would cure only that, and would hold `/network` for as long as any clock is slow.

**Test.** `witness.TestAMemberThatGoesBackWithItsClockShowsNoVersionBeforeItsWitnessesHaveAnswered`, `witness.TestAMachineThatGoesBackWithinOneTickShowsNoLowerIncarnation`, and the simulation's audit of tokens.
