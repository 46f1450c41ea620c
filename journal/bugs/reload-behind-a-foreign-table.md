# A reload behind a foreign table deleted records

**Found by** the independent tester of imports and sources (rows-10).

**How it showed.** A partition behind `postgres_fdw` was truncated and filled in one transaction. The archive fell from 100 records to 80 until the next read.

**Cause.** That wrapper reads under REPEATABLE READ, to which a reloaded table is empty. The check for reloads sees only local tables.

**Fix.** A query that has locked a foreign table counts as no snapshot, so only what a second read lacks too is deleted.

**Cost.** Such a delete takes up to three more reads, each after a pause of 1 s.

**What remained** is in [a later entry](one-read-passed-for-a-snapshot.md).

**Test.** `check_reloads` in `.ci/sources.py`.
