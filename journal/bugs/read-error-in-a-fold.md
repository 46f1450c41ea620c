# A read error during a fold killed the node

**Found by** failing the reads of a real node's disk (cache-4).

**How it showed.** SIGBUS in `entry.Run.Records`, with exit code 2.

**Cause.** Each merge of mapped runs trapped faults, but six places read a run's last page for its weight outside those.

**Fix.** The whole fold traps them, and so does what a source calls from its own goroutines. The fold fails, and the next reads the store. Trapping inside `weightOf` was rejected: a weight of zero would have dropped the run's words.

**Cost.** None.

**Test.** `manifest.TestAFoldSurvivesARunThatCannotBeRead`.
