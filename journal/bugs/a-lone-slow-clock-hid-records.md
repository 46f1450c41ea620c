# A lone node's slow clock brought an embargo back

**Found by** the independent tester of rights (rights-2). [An earlier fix](wrong-clock-moved-embargoes.md) caused it.

**How it showed.** The clock went back two years. A complete answer lacked a record whose embargo had ended a year before, and `/changes` gave it as deleted.

**Cause.** The node took each step back for the correction of a fast clock.

**Fix.** It takes back only a jump forward that it has seen. If the clock goes back further, past the end of an embargo, either time may be the right one. So the archive's clock stays [until the next hidden record](a-doubted-clock-ended-new-embargoes.md), and the archive is missing to all but its own readers.

**Cost.** A lone node that started with a fast clock, which ended an embargo, needs a restart once the clock is right.

**What remains.** A start takes the clock's word. A node that starts with a slow clock reads just what one reads whose fast clock was set right while it was stopped, and there the embargo must hold again. Hiding is the safer mistake.

**Test.** `sim.TestALoneNodeWhoseClockGoesBackPastAnEmbargoDoesNotAnswer`. `sim.TestKnownLoneStartWithASlowClock` has what remains.
