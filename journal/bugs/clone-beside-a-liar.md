# One liar gave a node its lease beside its clone (partly open)

**Found by** the designers of the register, who recorded it as a limit (K113).

**How it showed.** A machine is cloned, and the network parts the two. One witness tells each that it holds that one's claim. The clone takes writes while the original still answers without them.

**Cause.** A lease from l witnesses and a takeover with t share l + t - n. That was one at every size.

**Fix.** Among four witnesses a lease takes three. Among five, a process waits out its predecessor only once four hold its claim, and a paired one claims with four. So the two share two. A write needs as many.

**Cost.** With two of five members off, the other three stop answering for their archives after 10 s, as two of four do. Removing the two, or `vouch`, ends that.

**What failed.** We tried a lease from four of six. A node with no lease is no witness and sends no beat, so each outage spread. Nine stories failed.
In `race-04-wiped-witness` a node with only two witnesses down could not be judged, and in `disk-back-to-before-a-reset` one could not write. With 20 of 1,000 members down, about one draw in seven would have a running node that spoils every search.
A takeover with five of six would stop writes after a loss of power while two are off. With three witnesses or fewer, either quorum would need them all. So these sizes keep the bug.

**What has no cure.** A clone of a process's memory has the same claim, nonce and clock readings. Each witness sees one process whose messages come twice, as they may on any network, and each clone sees witnesses that hold its claim.
Whatever lets the process answer when there is no clone therefore lets both.

**Test.** `register.TestAmongFourOrFiveWitnessesALiarGivesNoLeaseBesideAClone` and `sim.TestFourOrFiveWitnessesBearALiar`.
`register.TestKnownLeaseThatALiarGivesBesideAClone` and `witness.TestKnownCloneOfAProcessThatKeepsItsLease` are expected to fail.
