# An import acts on one reading

**The problem.** An import reads its file up to seven times, and each pass trusted the disk. Whether the input had changed was asked only by a sync, only of a plain file, and only before a delete.
Folders, single replies and queries each had a reason to be exempt, and each reason was wrong once ([a file](bugs/file-rewritten-during-its-import.md), [a folder](bugs/folder-changed-under-a-sync.md), [a query or a reply](bugs/one-read-passed-for-a-snapshot.md)).

**The rules.**

1. Whatever is imported becomes a `datafile.content`: a file, and a hash of each 128 KiB of it, taken when it is opened. Every read checks its block. One failure fails all later reads, and is looked for before each write, so a pass that drops its error cannot settle anything.
2. Every delete follows a second look, at least a second after the last change. A file or folder must be as it was. Anything else is fetched again, and must lack the row too. No kind of input is exempt.

| Option | Why not |
| --- | --- |
| Copy each file to the temporary folder | It needs as much room as the file, often in memory, and a bulk load has hundreds of gigabytes. The hashes take 64 KiB for each gigabyte |
| Compare size and time before each batch | It cannot tell a log that grows from a table that is overwritten, and a coarse clock misses both |
| Fail every import of a file that grows | A live log could never be imported. Its first bytes are a whole earlier version. A sync does fail, since it claims that the archive follows the file |
| Hold a delete until the next scheduled read | Reloads that follow each other meet that read too. An empty foreign table is direct evidence |
| Read a foreign table again while the first read holds its locks | That is sound, but a waiting reload then blocks all the database's users until we give up |
| Follow links to folders | It could publish photographs that nobody named |

**Cost.** One more pass over the file, at the speed of the disk, and a hash in each pass. A delete from a query or a single reply takes a second read and a second more.

**What no rule cures.** In these, two histories give the same bytes ([the cures that were tried](bugs/rows-with-two-readings.md)): a cut between rows that takes only rows which had moved to the end, at a size that is no multiple of 4,096;
a cache that gives no sign of itself; a new last row that is half of one. Behind `dblink`, or in one partition behind a foreign table, each of the reads can also meet a reload of its own.
