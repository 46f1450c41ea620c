# Of a flag that was given twice, only the last counted

**Found by** the independent tester of tables (tables-18).

**How it showed.** `delete --until 2019 --until 2024` deleted a record of 2023.

**Cause.** A flag that holds one value overwrites it.

**Fix.** `checkRepeats` reads the command line of every command, and refuses two values for such a flag. A body's second `limit` is refused too.

**Cost.** A script can no longer override a flag by repeating it. The first form refused that for `node init` too, and broke a script that sets up nodes, so each `init` is left out.

**Rejected.** A flag type that refuses a repeat would have had to be remembered for each new flag.

**Test.** `TestDeleteObeysOrRefusesEveryCondition`.
