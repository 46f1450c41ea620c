# A CSV export makes the text `true` a boolean

**Found by** the independent tester of the map and of files (desk-14).

**How it showed.** After an export as CSV and its import, `checked = 'true'` found nothing.

**Cause.** The text and the boolean are the same cell.

**Fix.** None was built. An apostrophe before the text would show in every other program, for each column of `true` and `false` that came from a table.

**Cost.** None.

**Test.** `sourcetest.TestKnownTextThatACSVExportMakesABoolean`.
