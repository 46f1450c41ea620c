# A table that was reloaded in PostgreSQL was read as empty

**Found by** the independent tester of the connectors (feeds-1).

**How it showed.** A job truncated and refilled one partition in one transaction. A read that began meanwhile deleted its 100 records.

**Cause.** Under `REPEATABLE READ` the snapshot was taken before the query had its locks. `TRUNCATE` and rewrites do not keep old snapshots' rows.

**Fix.** The rows come from one statement under `READ COMMITTED`. That is not enough for a table inside a function, which is locked later. So the statement ends by comparing the file of each locked table with its snapshot's, and the read fails if any differs.

**Cost.** Such a read shows as failing until the next.

**Test.** `check_reloads` and `check_at_random` in `.ci/sources.py`.
