# A purge that failed on the former data had already destroyed its files

**Found by** the independent tester of the fixes to shelves (drafts-1), from a lead of the tester of failing shelves.

**How it showed.** After a restore, `purge` failed and named the `data-until-*` folder. With that folder put back, 5,111 of 6,000 records were on no shelf.

**Cause.** A purge ends the shelves' day of grace, and the command looked for such folders only afterwards.

**Fix.** It looks before it asks the shelves too.

**Cost.** The shelves are purged only once the folder is gone. The command failed before as well.

**Test.** `remedies.TestAPurgeThatFailsOnTheFormerDataSparesItsFiles`.
