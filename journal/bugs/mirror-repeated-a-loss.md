# A mirror's log gave up restored records again

**Found by** the independent tester of backups and remedies (vaults-5).

**How it showed.** `restore` exited with 0, and a complete count then gave 150 of the backup's 2,000 records. The loss had been accepted at the leading mirror, or the node's data was gone.

**Cause.** `restore` looked for a later loss only in the node's former data.

**Fix.** Node and mirror tell the shelves of their last loss in each survey, and `restore` asks the shelves. A mirror that was stopped says it when the restored node meets it, which then changes nothing and names both ways on.

**Cost.** A shelf or mirror of 0.4.0 does not tell.

**Test.** `remedies.TestAMirrorsLossUndoesNoRestoreOfANodeWithoutData`.

The shelves tell only while a node or mirror is connected. If they remembered a loss for good, they would refuse the manual's own way back.
