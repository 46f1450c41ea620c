# One read of a query or a reply passed for a snapshot

**Found by** the tester of known bugs (hunches-11, K313), with PostgreSQL. K312 is from the list of those.

**How it showed.** A table behind `dblink` was truncated and filled in one transaction, and 20 of 100 records were deleted until the next read. Behind a foreign table, reloads that followed each other met both reads. A cache confirmed its own faulty file.

**Cause.** The second read was skipped for a query with no foreign table and for one reply with a marked end, and only several pages were doubted for a cache.

**Fix.** [Every delete needs a second read](../one-reading.md). One confirms nothing if a cache has answered, or if a foreign table shows no rows in that read's own snapshot.

**Cost.** A second read for each delete. A cached file, and a foreign table that is meant to be empty, need `whole`.

**Test.** `sourcetest.TestOneReplyThatShowsItsEndIsReadAgainBeforeADelete`, `sourcetest.TestAFileFromACacheConfirmsNoDelete`, `check_reloads` and `check_empty_foreign_table` in `.ci/sources.py`.
