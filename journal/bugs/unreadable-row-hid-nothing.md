# A row that said `own` hid nothing if it, or its file, could not be read

**Found by** an independent tester (connectors-2, connectors-3), with scripts against real nodes.

**How it showed.** A record stayed public after its row was changed to say `own`, if the row also had a byte of Windows-1252, a stray comma or quote, a repeated id or a second header above it.
So it did if the cell said `Own`, or an embargo was saved as `6/1/2031`, and if the file was refused for its dates or its datum. The exit code was 1, and nothing spoke of the hiding.

**Cause.** The wish was taken only from a row that had been read whole, of a file whose columns had all been chosen.

**Fix.** A wish needs only an id and two cells, and `datafile/wishes.go` reads it from those. The cells of a row with too many or too few are counted from both ends.
A value that means nothing hides, unless it may have moved from another column. An embargo of that kind is stored as the year 9999 and not as `own`, so that mending the cell is enough.
The id of such a row is only a guess, so it still lets no sync delete.

**Cost.** A refused file is read once more if its source has records. A typing error in either column hides a record, and so [holds back](../held-back.md) that source's new rows.
A shifted row can hide a second record, whose id is in the neighbouring cell.

**What remains.** A row with no id of its own is known only while its other cells are unchanged. A file that cannot be unpacked, or that a server's header gives another coordinate system, is not read at all.
Of two rows with one id, the first is loaded before the second hides it, so a first that says `public` shows for that moment at each import.

**Test.** `sourcetest.TestABadRowHidesItsRecordHoweverItIsBad`, `sourcetest.TestAFileThatCannotBeOpenedHidesTheRecordsOfItsRows`, `sourcetest.TestAFollowedFileThatCannotBeOpenedHidesTheRecordsOfItsRows`.
