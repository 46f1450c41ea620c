# A mirror crashed on a witness's reply while it reopened its store

**Found by** `recipes.TestKeepingTheMirrorsSideAfterALoss`, on a busy machine. Release 0.4.0 has the same code.

**How it showed.** "The mirror of a0000: exited while starting". Its log had a nil dereference in `register.Machine.meet`, just after it had copied its node's files.

**Cause.** A mirror closes its `Machine` whenever it reopens its store or takes a roster from its node, and gets messages for that one until the next is open. `Close` drops the mandate. `HearWitness` used it all the same, if a reply brought a later tail.

**Fix.** A closed machine ignores a witness, as it did the other machine. It costs nothing.

**What failed.** The test passed 108 times under load, and scripts emptied, rolled back and killed a pair about 380 times, with no crash. It came once in six runs when the cores stood still at random and a patched build delayed some syncs.

**Not examined.** Nothing ends a step of `Logging` that is under way at `Close`. One that changes the setups would crash in the same place. No run has shown that.

**Test.** `register.TestAClosedMachineIgnoresTheRepliesThatWereUnderWay`.
