# A mirror did not take back the witnesses that it had replaced

**Found by** the independent tester of the fixes to witnesses (standins-2). [Substitutes](mirror-replaced-no-witness.md) caused it, and no release had it.

**How it showed.** A leading mirror replaced three witnesses, which then came back. Once the mirror stopped, every search was refused, however far from the archive.

**Cause.** The manifest names only the pledge's witnesses that remain, and a planner needs four. The mirror changed its setup only when a witness was gone.

**Fix.** A mirror with nobody to replace offers the log to a dropped witness that may be running, and tries another every 10 s. One that holds the log takes a substitute's place, by the same kind of change.

**Cost.** One more change of setup for each witness that returns.

**What we left.** If the mirror falls silent while three are replaced, the archive cannot be ruled out until node or mirror returns. Planners cannot count substitutes, which the member has not pledged. `sim.TestKnownSilentArchiveWithThreeWitnessesGoneIsNotRuledOut` shows it.

**Test.** `sim.TestAMirrorTakesBackTheWitnessesOfThePledge`.
