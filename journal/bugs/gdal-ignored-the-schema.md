# GDAL 3.6 never read the schema

**Found by** the independent tester of queries.

**How it showed.** Debian 12's GDAL typed a layer by its ten newest records. An older `2.5` came as `2`, a column that the ten lacked was gone, and a `-where` gave too few rows, with exit code 0.

**Cause.** It looks for a link with the relation `describedBy`, and ours is `describedby`. CI runs only the newest GDAL, which takes that.

**Fix.** A collection has the link in both spellings.

**Cost.** One more link.

**Test.** `api.TestTheSchemaIsLinkedInBothSpellings`. The tester's script passes with 3.6.2 and 3.13.3.
