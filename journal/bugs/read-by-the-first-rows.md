# Times and places were read by the first 1,000 rows

**Found by** the independent tester of the clients and the map.

**How it showed.** A column `E/W`, `lat_min` or `tz_cd` that was blank at first was ignored, so 70 W lay at 70 E. A later epoch was ignored, and `130` was 01:30 although `143000` came later. `130` under `time (s)` was 01:30 too, and an unnamed column of `PM` was passed over.

**Cause.** The layout was chosen from the first rows, with a special case for a few names whose columns were blank there.

**Fix.** The first values of each column that is blank at first are read too, and complete the choice: hemispheres, minutes, a zone, a box or a pair (`laterrows.go`).
Each row's epoch is checked. A header's `hhmm` or `hhmmss` decides. A count is refused as a time of day, and an unnamed column of AM and PM is used.
A property of hemispheres, minutes or zones that the first objects of JSON lack counts as a blank column.
A time with seconds after 1,000 without may be a slip or the rule, so it is a bad row that asks for the header to say which. The first rows stay as they were read.

**Cost.** One more reading of a file that has such a column, and of JSON whose objects lack a geometry or STAC times. A file that goes from `hhmm` to `hhmmss` with no leading zeros needs a header.

**What failed.** At first every later row with a new kind of value joined the sample. The tester of the fixes to files showed that one odd cell then rewrote 2,999 right records, that nine words outvoted 1,800 dates,
and that a late `datetime` changed ids and doubled a log. The sample was no longer fair, and some rules act on one value. Any column of AM and PM was taken too, such as one of shifts.
A second tester then showed one late epoch moving the rows that had none, one late hemisphere refusing them, and `hh:mm:ss` taken for `hhmmss`. A third showed the late hemisphere again in JSON, and a late `min_lat` taken for minutes.

**Test.** `importer.TestLaterRowsHaveASayInHowAColumnIsRead`, `TestAPropertyThatTheFirstObjectsLackCompletesItsOwn`, `TestSecondsThatShowLateAreNotPassedInSilence` and `TestTimesThatHaveTwoReadingsAreNotGuessed`.
