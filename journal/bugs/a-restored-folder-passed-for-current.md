# A backup in a new folder passed for the current node

**Found by** two independent testers, of upgrades and of the manual, with real processes (upgrade-1 and 2, user-1 and 2).

**How it showed.** A founder was restored on a new machine from a backup of when it was alone. It was ready at once as an alliance of one, served a deleted record, and took writes that the others' complete answers lacked.
With a later backup it waited, and the manual's `accept-loss` then had the same result.

**Cause.** A copy was known only by its mark, and a new folder has none. The saved `roster.pem` was the charter. `vouch` and `accept-loss` waived every doubt, also that the data named members which the roster lacked.

**Fix.** `restore` gives a mark that knows of no write an anchor that names no file, which is how every release knows a copy. A backup [holds the roster](../backup-papers.md). No word ends the doubt of the roster.

**Cost.** A lone node in a new folder needs `vouch` or `accept-loss`. A founder whose roster went back waits until it has a current one, or a new charter.

**What is left.** A backup from before anyone joined has no trace of the others. If the operator leaves out the current `roster.pem` and gives the word, the node is alone again. The message and the recipe both ask for that file first.
A founder that is started from its key and charter with no `restore` still looks new.

**Tests.** `witness.TestABackupInANewFolderIsACopy`, `witness.TestAFounderThatLosesItsRosterDoesNotRunAlone` and `guidetest.TestTheRecipeForALostMachine`.
