# Times of day were read as years

**Found by** the independent tester of the clients and queries.

**How it showed.** `Survey date,Start,End` over `2023-04-22,1400,1530` was stored as the years 1400 to 1530. An `End` of 2230 matched every later search.

**Cause.** Only names that end in `time` were tested for times of day, and `start` comes before the only column of dates.

**Fix.** Bare numbers under such a name are a question if the table has another date, unless they can only be years. After a day, an `End` of them counts only where nothing suggests a time of day (`findtimes.go`).

**Cost.** `Start` of 1914 beside a column of dates needs `--time`.

**Test.** `importer.TestTimesThatHaveTwoReadingsAreNotGuessed`.
