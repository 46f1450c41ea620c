# A workbook's hemisphere was dropped with its number format

**Found by** the independent tester of the clients and the map.

**How it showed.** Cells shown as `33.8600°S` and `70.6000°W` loaded as north and east. A zone, as in `hh:mm "EST"`, was dropped too.

**Cause.** All text in a format was thrown away.

**Fix.** A hemisphere, a leading minus and a zone at the end are added to the value, by the section for its sign (`captions.go`).

**Cost.** A number under `0.0" W"` becomes text even if it is in watts, as it does in CSV. With neither decimals nor a sign for degrees, the letter is still dropped.

**Test.** `spreadsheet.TestAFormatKeepsItsHemisphereSignAndZone`.
