# One field held a record's own visibility and its source's

**Found by** the independent testers of hidden records (guards-1, 2, 3, 7, 11), of feeds (feeds-18) and of suspects (suspects-1, 6), and the reviewer of the design (review-2).

**How it showed.** Publishing a source published the records that had been hidden one by one. An import of an export with one hidden record hid about 45,000 of its 60,000 public ones. A boat could undo a hiding on shore, and could not publish its own source there.

**Cause.** A value counted as the record's own only if it differed from its source's mark. A mark counted under any source, and a record with no mark was taken for a new row.

**Fix.** A record keeps both values, and `sources.Write` has one method for each way to write it. A record that changes its source takes the value that held as its own. A forwarded value is the source's on shore.

**Cost.** A `PUT` or a bulk whose records name a source is planned against the store, as an import is. Where 0.4.0 stored a value equal to its mark, the record's own is lost.

**Test.** `hiddentest.TestEveryRecordHasTheStricterOfItsOwnValueAndItsSources`.

**Not chosen.** The importer could have sent a restored row with only its source's mark. A node of 0.4.0 that has no hidden record would store that as public.
