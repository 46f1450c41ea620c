# A workbook's hemisphere was dropped with its number format

**Found by** the independent tester of the clients and the map.

**How it showed.** Cells shown as `33.8600°S` and `70.6000°W` loaded as north and east. A zone, as in `hh:mm "EST"`, was dropped too.

**Cause.** All text in a format was thrown away.

**Fix.** What the formats of a column say is added to its header, whose rules then apply (`captions.go`). Formats that differ, or add a minus, become words that those rules refuse.

**Cost.** `hh:mm "local"` now asks for `--timezone`, as that header does.

**What failed.** Adding the text to each cell. The tester of the fixes to files showed that it changed derived ids and so doubled a workbook, made text of watts, and flipped signs under a format with a condition.
Cells above the header at first counted too, and refused sound files.

**What remains.** A hemisphere in a format's second section, under a condition, or on a column of minutes is still dropped (`importer.TestKnownMisreadings`).

**Test.** `spreadsheet.TestAFormatTellsItsHemisphereSignAndZone` and `importer.TestWhatAFormatSaysCountsAsPartOfTheHeader`.
