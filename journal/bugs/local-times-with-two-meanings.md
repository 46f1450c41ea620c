# Local times with two meanings were guessed

**Found by** the independent tester of tables (tables-10, 12).

**How it showed.** `CST` in a cell was Chicago's in Shanghai. Both turns of the hour that repeats in autumn got the same moments.

**Cause.** Only headers and points were checked for a rival zone, and `time.Date` picks one turn.

**Fix.** Every place of an abbreviation is checked against any footprint, and `--timezone` decides. A repeated time takes its turn from the step back in an ordered table, and is otherwise a bad row.

**Cost.** One more pass over a file that has such a time.

**Test.** `TestNoStatedZoneIsPassedOver`, `TestTheRepeatedHourIsReadByTheOrderOfRows`.
