# Respelled tables were misread or refused

**Found by** saving six small samples again in about 400 ways, and by reading how publishers write their files.

**How it showed.** A row of totals under a storm table summed `END_TIME` to five digits, so that whole column was read as `hhmmss`, and 1400 became 00:14. A column of `1,300`, `930.0` or `9.30` was passed over, and its rows became whole days with exit code 0.
Items with `null` assets and THREDDS headers were refused, and a Darwin Core extension loaded one occurrence of each event.

**Fix.** Seconds need two such values in dated rows, or half of the column. `930.0` is read, and other numbers under a name for the time of day refuse the file: `9.30` may be 09:30 or 09:18.
An `id` that repeats yields to an `occurrenceID` that does not. That can change a growing file's ids, so a new row whose `id` column names a missing record counts as a possible edit.

**Left as it is.** `1,200` stays text, since it may be 1.2. A respelling that changes a derived id is matched to its stored twin, or asked about.

**Test.** `importer.TestATimeOfDayIsNeitherDroppedNorShiftedInSilence`, `TestFilesAsTheirPublishersWriteThem`.
