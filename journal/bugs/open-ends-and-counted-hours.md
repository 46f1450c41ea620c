# Open ends, counted hours and a spaced `all` were misread

**Found by** reading, in the [check of the first fixes](../check-of-the-first-fixes.md).

**How it showed.** A table whose `end_date` was `ongoing` in every row gave records of one day. A spreadsheet's day number in the hour that repeats was taken for the first turn. `{"collections": ["all "]}` found nothing.

**Cause.** An end was sought only among columns with dates. Counts did not go through the rule for turns. `all` was sought before the list was cut at spaces.

**Fix.** Such a column is a question. `Column.inTurn` serves counts too. The list is cut first.

**Cost.** Such a table needs `infinity`, or `--end none`.

**Test.** Cases in `importer/unused_test.go`, and `api.TestAllIsEveryArchiveHoweverTheListIsSpaced`.
