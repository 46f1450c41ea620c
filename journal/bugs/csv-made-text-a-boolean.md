# A CSV export made the text `true` a boolean

**Found by** the independent tester of the map and of files (desk-14).

**How it showed.** After an export as CSV and its import, `checked = 'true'` found nothing.

**Cause.** The text and the boolean were the same cell.

**Fix.** An export puts such text in quotes, which other programs drop. An apostrophe would show in all of them. An import heeds the quotes only under a header that is quoted as export does it, since some programs quote every cell.

**Limit.** A table that another program has saved again, or that the map page has saved, is read as before.

**Test.** `sourcetest.TestACSVExportKeepsTextAndBooleansApart`.
