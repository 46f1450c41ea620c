# An emptied mirror undid the way back to a backup

**Found by** `remedies.TestTheWayBackToABackupPassesOverWhatWitnessesHold`, once in eight runs, mostly on cores that stood still at random.

**How it showed.** After `restore` and `accept-loss`, the node went on from its backup. Then it copied its mirror's data, whose segments were lost, and asked for `accept-loss` again.

**Cause.** The mirror copied the restored log before the node had won its claim, and fetched the witnesses' backlog. Only the node knows to refuse that.

**Fix.** A node fills no mirror while `accept-loss` is pending, unless it leads or is stranded.

**Cost.** That mirror is filled a moment later.

**Test.** `sim.TestNoMirrorIsFilledWhileAcceptLossIsPending` fails at every run without the rule, which also cures [a split pair](second-accept-loss-split-the-pair.md). It has no shelves.
The test that found the bug seldom meets the race. With a patched build whose node claims 3 s late, it failed four times of four without the fix, and passed four times with it.
Pausing the witnesses or the node did not bring the race about.
