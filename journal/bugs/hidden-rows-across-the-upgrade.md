# Hidden rows became public across the upgrade from 0.5.0

**Found** in [a trial](../trial-of-imports.md) that ran the same imports with each release as the command and as the node.

**It showed** in five ways. With both of 0.5.0, the row stayed hidden in each.

| What happened | Cause | Fix |
| --- | --- | --- |
| The new command, at a node of 0.5.0, moved a row from a hidden source to a public one | It refused only a source that had a record hidden by its own value. Neither side then remembered the delete | It refuses such a node if the archive has any hidden record |
| The old command deleted a hidden record, and the new one brought its row back to that node | Only the old command reads its notes | The new one refuses a node of 0.5.0 while that archive has such a note, which lasts 30 days |
| An upgraded node deleted a hidden record, its mirror of 0.5.0 took over, and the row came to another source there | The same. A first fix refused only the sync that deletes, and missed this | The same |
| 0.5.0 also purged the archive after the delete (K319) | Only its notes know of the record | The command reads them for 30 days, and refuses a row that the node would not hold back |
| An upgraded sync deleted the last hidden record, and a mirror of 0.5.0 took over (K319) | Nothing told the command that there had been one | Each import into such an archive leaves a note, which names no record |

**What remains.** The notes are one user's, on one machine. And the command of 0.5.0, at a machine of 0.5.0, can bring back a row that a later release deleted: no new code takes part in that.

**A wrong guess.** `holdBack` skips the list of the gone if `allPublic` holds, which seemed to forget a record that 0.5.0 had deleted and merged away. A planted fault showed that the cure changed nothing: an archive that ever had a hidden record has a clock.

**Test.** `sourcetest.TestNoHiddenRowLeavesOrReturnsAtANodeThatHoldsNoneBack`, `sourcetest.TestARowThatOnlyANoteOf050KnowsToBeHiddenIsRefused`.
