# With `changed_column`, edits were missed or misread

**Found by** the independent testers of the connectors (feeds-10, 11, 12, 13 and 21) and of suspected bugs (suspects-3). K138 was known.

**How it showed.** An edit stayed unseen for a day after a slow commit, or under another `DateStyle`. A new bad row hid a delete. A row that moved between sources vanished. An edit of a title moved a record by 41 years.

**Cause.** A read began at the column's greatest value, less a minute. Its count was compared with the last count, and never with the archive. The changed rows were judged as a table of their own.

**Fix.** There is no mark now. The database sums the rows' hashes in 4,096 groups, and sends the groups that differ from what was last loaded. The number of rows is compared with that of the source's records, before and after. Changed rows are read by the layout of the full read.

**Cost.** Each read hashes every row in the database, and scans again if any has changed. An index on the column no longer helps. PostgreSQL 11 is needed. A quiet read of 300,000 rows with a `timestamptz` took about 0.2 s, and 0.13 s before, in one run each on busy cores. That was with only the id and the time hashed, which [missed edits](late-commit-in-a-join.md).

**Not chosen.** Going back to the oldest open transaction. It misses stamps that a program made earlier, a local time that goes back in autumn, and a standby's source. Keeping each row's hash would take memory for each.

**Test.** `check_stamps`, `check_readings` and `check_at_random` in `.ci/sources.py`.
