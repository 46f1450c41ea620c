# An import at a machine of 0.4.0 dropped a record's own hiding

**Found by** the independent tester of the seams between fixes (seams-4).

**How it showed.** In a half-upgraded pair, a record was hidden, and then its source. The old machine led for one import. When the source was published, so was the record.

**Cause.** 0.4.0 does not know the mark that keeps a covered value, and replaces the record without it.

**Fix.** Each machine says in its greeting that it keeps such marks. Beside one that does not, a write that needs one gets a 409.

**Cost.** Until both are upgraded, a source that has such a record cannot be hidden, nor a record under a hidden source. A machine that has not met the other since its start refuses nothing, so that a lost mirror never prevents a hiding. A source that is hidden at the old machine still has that release's own bug.

**Test.** `core.TestOnlyACoveredHidingWaitsForTheOtherMachinesUpgrade`.
