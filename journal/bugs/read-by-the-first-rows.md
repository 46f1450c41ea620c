# Times and places were read by the first 1,000 rows

**Found by** the independent tester of the clients and the map.

**How it showed.** A column `E/W`, `lat_min` or `tz_cd` that was blank at first was ignored, so 70 W lay at 70 E. A later epoch was ignored, and `130` was 01:30 although `143000` came later. `130` under `time (s)` was 01:30 too, and an unnamed column of `PM` was passed over.

**Cause.** The layout was chosen from the first rows, with a special case for a few names whose columns were blank there.

**Fix.** The sample takes each later row that has one of a column's first values or labels, or a new form of value (`novelty.go`). A count is refused as a time of day, and AM or PM is found by its values.

**Cost.** One more reading of the file. After 1,000 such rows the choice is closed, and the special cases still apply.

**Test.** `importer.TestLaterRowsHaveASayInHowAColumnIsRead` and `TestTimesThatHaveTwoReadingsAreNotGuessed`.
