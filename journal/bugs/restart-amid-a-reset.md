# A restart soon after a reset left a node pledging anything for good

**Found by** fresh seeds of the simulation: 700007533 of `TestForks`.

**How it showed.** A steward reset the witnesses of a running node while too many members were off for the step to settle. The node restarted, and from then on spoiled every search while it was down. Only a new key ended that.
The manual says that this happens only to a node that was not answering at the time of the reset.

**Cause.** Only the process remembered that its old witnesses had cleared it. The new ones are told nothing until the reset is settled.

**Fix.** A node that has passed its check, and does not pledge anything for good, notes an unsettled reset in the new file `witness-reset`. A later start takes that note as it takes a header that the new witnesses hold.

**Cost.** One small file, written once for each such reset. Earlier releases ignore it.

**What failed.** Two ways without a new file were dropped on reading. Telling the new witnesses early breaks the rule that a header proves its reset settled. And the mark's highest pledge number is also raised by a process that was not cleared.

**Later.** The independent tester of this fix showed that no note is written while too few of the new witnesses are up, since the node is then checking again. `reset-witnesses --url` refuses such a step, but `submit` takes it.
Asking only that the process has once passed a check cured that in one trial. That is now [the rule](snapshot-across-a-stewards-step.md).

**Test.** The story `restart-before-a-reset-is-settled`. Its second half fails if a process that was not cleared writes the note.
