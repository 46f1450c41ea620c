# Following a database or a service

**Status: current.**

**Problem.** Most archives keep their records in PostgreSQL or behind an API. The only way in was `psql` piped to `import --sync` from cron, which cannot tell a failed query from a short table.

**Choice.** The node gathers a read in a scratch file, and imports it through its own port. So conflicts, bad rows and saved deletes are the importer's, and a source has no state on disk that a restore could put out of step. The price is a full read at each start.

| Finding deletes beside `changed_column` | |
| --- | --- |
| A full read on a long timer | Withdrawn records stay for a day. Kept as the backstop. |
| List all ids at every read | Not built: it moves the whole table's ids from both sides each time. |
| Compare `count(*)` with the last count plus the records added | [Failed](bugs/changed-rows-missed-or-misread.md): a new bad row and a lost one cancel. |
| Compare the number of rows with that of the source's records | Chosen. A quiet read is one scan inside the database, but any delete costs a full read. |

Changed rows are found by sums of hashes, since no mark in the column covers every late commit.
The importer judges columns by their values, so they are read by the layout of the last full read.

A source has [all the guards of `--sync`](bugs/web-reads-passed-for-whole.md). So a table that really shrinks by a large share stops its source until somebody comes.
