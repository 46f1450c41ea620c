# The upper row of a header was dropped as a title

**Found by** the independent tester of clients (desk-7 and 8).

**How it showed.** Under merged cells, a row with `own` was public, a longitude under `West` was east, and a span under `Start` and `End` was an instant.

**Cause.** One row names the columns, and the lines above it were read only as sentences.

**Fix.** The table is refused if a name that hides stands above or under its header and is no column's. So it is if the row above gives a hemisphere to unsigned degrees, names an end, or tells two times of one name apart.

**Cost.** Such a header must be joined by hand. Other words in an upper row, such as `ID`, are still skipped.

**Test.** `importer.TestTheUpperRowOfAHeaderIsNotPassedOver` and `TestAWishToHideThatAnotherProgramHasMangledIsRefused`.

**What was rejected.** Joining the rows: names are part of a derived id, so earlier imports would double.
