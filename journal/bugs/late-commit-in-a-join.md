# With `changed_column`, a late commit to a joined table was missed

**Found by** the independent tester of imports and sources (rows-1).

**How it showed.** The column was the greatest of two tables' times. A slow transaction edited one table while a quick one edited the other, and the slow edit did not show.

**Cause.** To spare the database, only the id and a time with a fraction were hashed. The guess that such a time differs after every write was wrong.

**Fix.** The whole row is always hashed.

**Cost.** The database turns every row into text at each read. A column that changes at every read makes every read a full one.

**Test.** `check_join` in `.ci/sources.py`. `check_changes` used a missed edit to show that a read was partial, and now counts full reads in the log of the database.
