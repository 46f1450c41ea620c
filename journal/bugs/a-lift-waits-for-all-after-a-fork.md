# After a fork, a lift waits for every member

**Found by** [the trial of closings](../trial-of-closings.md). **It is open.** It loses nothing, and gives no wrong answer. 0.5.0 does not have it.

**How it showed.** In the simulation, two of 20 members crashed, and a fork was merged. One came back, and no write of its was acknowledged while the other stayed off. With juries switched off it wrote.
So it went for an office while other offices were off, and for one of 19 members after a joint reboot, though that one had never been absent. `status` says that they take writes.

**Cause.** A witness that closed its ward under another roster, or only suspects a closing, lifts that once no planner can take an earlier roster for current. After a merge, that needs every member to store the merged roster.

**Why it stays.** A planner on one side of the fork goes by a jury that the witness cannot draw. A cure would have to bound how many jurors can still be on that side, and the model has no forks.

**Test.** `sim.TestKnownOutages`, which is expected to fail.
