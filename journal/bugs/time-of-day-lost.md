# A time of day was dropped or misread

**Found by** the independent tester of the clients and queries.

**How it showed.** `14` beside `9:30` was 00:14, as was `20230422T14`. Minutes of `30.0` were dropped. So were times of day with a date, as Access and R write them, and as a workbook has them past midnight.
A format's zone was dropped beside an empty column of zones, and 130 shown as `00:01:30` was 01:30. 02:30 on the night that New York's clocks go forward was 01:30.

**Cause.** Two digits were always minutes, and only bare times counted as times of day. A column of zones was known by its name alone.

**Fix.** `clocks.go` decides the form of a column: hours if all else has colons, and no date if that is a program's zero or the row's own. A format's zone yields only as an abbreviation, and to a column that has values. A skipped time is by the clock before the change.

**Cost.** None known. Writing a workbook's cell as a bare time would have changed derived ids, so the cell stays as it was.

**What failed.** The independent tester of this fix showed that a series from January 1900 passed for times of day, and rain of 12.0 `mm` for minutes. A zero date now counts only beside a row of another year, and a point only under a name in full.
A later tester showed that this brought back `1900-01-01 09:30:00`, as pandas writes a time of day. A column that is all of that day now yields to `year` and `month`, and is a question beside another date.
The independent tester of queries then showed seven other spellings that still dated every row 1900. The rule now reads each date, goes by most of the column, and counts any other column of dates or years but an end.
Its first version missed times with an offset, took R's `Z` for a true zone, refused spans from 1970 and took all of January 1900 for stand-ins. The independent tester of that fix showed all four, and then a span from 1970 that yielded to a column of years. A stand-in with a zone now gives the whole day, or a question.

**Test.** `importer.TestTimesThatHaveTwoReadingsAreNotGuessed` and `TestWhatAFormatSaysCountsAsPartOfTheHeader`.

**Since then** the rules about stand-in dates have been [replaced by a question](stand-in-dates.md).
