# A workbook's hemisphere was dropped with its number format

**Found by** the independent tester of the clients and the map.

**How it showed.** Cells shown as `33.8600°S` and `70.6000°W` loaded as north and east. A zone, as in `hh:mm "EST"`, was dropped too.

**Cause.** All text in a format was thrown away.

**Fix.** What the formats of a column say is added to its header, whose rules then apply (`captions.go`). Formats that differ, or add a minus, become words that those rules refuse.
Each cell counts by the section of its format that shows it, so `0.00"°W";0.00"°E"` says that negative is east. What stands over the minutes or the seconds counts for their coordinate.

**Cost.** `hh:mm "local"` now asks for `--timezone`, as that header does.

**What failed.** Adding the text to each cell. The tester of the fixes to files showed that it changed derived ids and so doubled a workbook, made text of watts, and flipped signs under a format with a condition.
Cells above the header at first counted too, and refused sound files. Reading only the first section, and none with a condition, still dropped hemispheres.
The tester of that fix showed "negative east" pairing its sign with the `°W` of a header, and turning cells with a plain minus too.

**Test.** `spreadsheet.TestAFormatTellsItsHemisphereSignAndZone` and `importer.TestWhatAFormatSaysCountsAsPartOfTheHeader`.
