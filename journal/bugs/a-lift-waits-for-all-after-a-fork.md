# After a fork, a lift waits for every member

**Found by** [the trial of closings](../trial-of-closings.md). It is K382. **It is fixed in part.** It loses nothing, and gives no wrong answer. 0.5.0 does not have it.

**How it showed.** In the simulation, two of 20 members crashed, and a fork was merged. One came back, and no write of its was acknowledged while the other stayed off. With juries switched off it wrote.
So it went for an office while other offices were off, and for one of 19 members after a joint reboot, though that one had never been absent. `status` says that they take writes.

**Cause.** A witness that closed its ward under another roster, or only suspects a closing, lifts that once no planner can take an earlier roster for current. After a merge, that needs every member to store the merged roster.

**Fix.** A planner on one side of the fork goes by a jury that the witness cannot draw. But any jury needs nine carriers on the planner's own roster, of which two may lie.
So the witness also lifts once at most six keys can be left on any earlier roster (`poller.outgrewJuries`). It counts the members that are not known to store its own, and every key that was removed, dropped or left out of a merge.
A side whose steps the witness lacks does not matter, since it has published no closing under that side's roster. This is argued: the model has no forks.

Making no closing until a merge has settled would not have helped, since these closings are older than the fork.

**What stays.** With seven such keys or more, a lift still waits for every member.

**Test.** The story `closing-is-lifted-after-a-fork`. `sim.TestKnownOutages` has what stays, and is expected to fail. It costs nothing.
