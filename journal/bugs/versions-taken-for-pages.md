# A file's later versions were loaded as its pages

**Found by** the independent tester of imports and sources (rows-4).

**How it showed.** A table of 10 rows with the link `rel="next memento"` gave 30 records.

**Cause.** Any link with `next` among its relations was followed.

**Fix.** A link that also has a relation of versions, from RFC 7089 or RFC 5829, is passed over.

**Cost.** None.

**Test.** `sourcetest.TestOtherVersionsOfAFileAreNotItsPages`.
