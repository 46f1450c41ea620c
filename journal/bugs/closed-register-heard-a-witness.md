# A mirror crashed on a witness's reply while it reopened its store

**Found by** `recipes.TestKeepingTheMirrorsSideAfterALoss`, on a busy machine, and by the independent tester of hosted mirrors (hosted-4). Release 0.4.0 has the same code.

**How it showed.** "The mirror of a0000: exited while starting". Its log had a nil dereference in `register.Machine.meet`, just after it had copied its node's files.

**Cause.** A mirror closes its `Machine` whenever it reopens its store or takes a roster from its node, and gets messages for that one until the next is open. `Close` drops the mandate. `HearWitness` used it all the same, if a reply brought a later tail. So did a step of `Logging` that was under way, which could also add entries to a log that the next machine had read.

**Fix.** A closed machine ignores a witness, as it did the other machine. `Close` waits for an entry that is being added, and none is added after it.

**What failed.** The test passed 108 times under load, and scripts emptied, rolled back and killed a pair about 380 times, with no crash. It came once in six runs when the cores stood still at random and a patched build delayed some syncs.

**Not examined.** A sync that is under way at `Close` still writes its mark.

**Test.** `register.TestAClosedMachineIgnoresTheRepliesThatWereUnderWay`, `register.TestAClosedMachineTakesNoTailThatWasWaitingForTheDisk`.
