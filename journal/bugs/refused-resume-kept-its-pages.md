# A resume that was refused left its pages in the export

**Found by** the independent tester of exports and connectors (ports-1).

**How it showed.** `--resume` at another alliance, or with another password in `--url`, failed at its end. The right command then exited with 0, with 5,000 of 21,600 records, or with `own` records that its reader may not see.

**Cause.** Only `--token` counted as a token, and the plan does not name its alliance. The node refused the plan's cursor, but after the pages had joined the spool.

**Fix.** A resume tries that cursor before it changes the spool. A URL's password counts as a token, also for the rule that all of `--url` is of one member.

**Cost.** One request for each resume.

**Tests.** `exporter.TestAResumeWhoseCursorIsRefusedLeavesTheSpoolAlone` and `sourcetest.TestAnExportTakesThePasswordOfItsURLForAToken`.
