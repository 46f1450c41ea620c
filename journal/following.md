# Following a database or a service

**Status: current.**

**Problem.** Most archives keep their records in PostgreSQL or behind an API. The only way in was `psql` piped to `import --sync` from cron, which cannot tell a failed query from a short table.

**Choice.** The node gathers a read in a scratch file, and imports it through its own port. So conflicts, bad rows and saved deletes are the importer's, and a source has no state on disk that a restore could put out of step. The price is a full read at each start.

| Finding deletes beside `changed_column` | |
| --- | --- |
| A full read on a long timer | Withdrawn records stay for a day. Kept as the backstop. |
| List all ids at every read | Not built: it moves the whole table's ids from both sides each time. |
| Compare `count(*)` with the last count plus the records added | Chosen. A quiet read is one scan inside the database, but any delete costs a full read. |

**What the real database showed.** The importer judges columns by their values. A read of one changed row raised a question that the whole table had not, so a partial read now names the columns that the full one chose,
and any other difference leads to a full read.

A clean end waives the guard against large deletes. With it, a table that really shrank would stop the source until somebody came.
