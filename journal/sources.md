# Sources: imports that cannot lose records

**Status: current.**

## The problem

An import was a bulk upsert. `log-v1.csv` and `other-2025.csv` both number their rows from 1, so the second replaced two records
of the first and exited with 0. A row removed from a file stayed for ever, and an edited row without an id doubled. The only delete
took one id a request.

## Where the check runs

| option | verdict |
| --- | --- |
| The command searches for the batch's ids, then sends a bulk | Not built. It is not atomic, it doubles the traffic, and a search can be refused for overload. |
| The node plans on a snapshot, and each op carries a condition that the store checks again; a failed condition means a new plan | Built (9987330), and right under six rivals. It reads each stored body twice, and a busy writer can starve it. |
| The node plans inside the turn of the batch's ids | Kept. The order of writes, built for abandoned requests, already excludes other writers of those ids. No conditions and no retry loop. |

The turn names every id of the batch, unchanged ones too. Otherwise an abandoned earlier write could land after "unchanged" was acknowledged.
A batch with nothing to write still goes through the write path, since what it found may be durable and not yet witnessed.

## Speed

One node and the command, 4 cores each, on a machine at a load of 10 to 35. 500,000 made-up rows, 130 MB. Wall seconds, and the node's CPU seconds
in brackets. The first and last rows are medians of three, and the others single runs, so differences under 20% are noise.

| | first import | again | sync, 1% + 1% | delete all |
| --- | --- | --- | --- | --- |
| 0.2.0, blind upserts | 3.6 (13.4) | 3.9 (14.7) | | |
| one `Get` a row, with conditions | 6.5 (23.2) | 4.8 (17.4) | 9.8 (18.7) | 13.3 (14.8) |
| `GetAll`, no conditions | 4.3 (15.1) | 1.8 (6.5) | 7.3 (12.5) | 7.4 (7.8) |
| and sync lists ids alone first | 3.9 (14.4) | 2.3 (7.9) | 4.4 (10.3) | 6.8 (8.5) |

The two changes of the third row were made together. A profile of the second row separates them for the first import: `Get` was 43% of the
node's CPU, and the conditions did not show, since no id was taken.

I expected that time to be in probing the id tables of many young segments. It was system calls: each look-up in each segment
ends by asking whether the mapped file may have changed (`getrusage` and `fstat`), 38% of all CPU. `GetAll` asks once for each segment and batch.
A first import now costs about 7% more node CPU than in 0.2.0, which is within the noise here and includes the longer records. A repeated one costs half, since it writes nothing.

Delete still decodes each body twice, for the ETag at the listing and at the delete, and runs on one core. 100,000 records take 1.3 to 2.1 s, so I left it.

## What "equal" means

Equal bytes settle nearly every row. Otherwise the two are compared as JSON without order, less the two marks that an import adds. My first
version compared stored bodies, and a re-imported export conflicted with itself: a stored point leaves out the `bbox` that readers are given. It now
compares them as served. Six files loaded by 0.2.0 (4,027 records, four of the files public data) were all adopted unchanged by the new importer.

An equal row does not take a record from another source without `--replace`. If it did, two files that share a row would pass it back and forth,
and the later one's sync could delete it. Nor does it [count as saved](bugs/parts-displaced-each-other.md), since the other source may delete it too.

## When a sync may delete

The rule is that every row must be accounted for by an id. Keeping only the ids of bad rows is not enough:

- A row without an id column has a hash for its id, and the edit that broke the row changed the hash.
- A repeated id may be a mistyped other one.
- A broken quote can swallow later rows, and a cut file lacks them.
- A stray comma before the id column shifts the id, so there every cell of the bad row counts as an id.

In the first three cases nothing is deleted. The cost is that a file with one such row for good can never be synced. A limit on the share deleted
was rejected at first: it would refuse honest large changes, and pass a file cut near its end. That rule was not enough, since it trusted the importer's guesses about
which lines are rows. [bugs/sync-trusted-guesses.md](bugs/sync-trusted-guesses.md) has the rule that replaced it, and the limit is now its backstop.

## A file cut between rows

It is a valid shorter file, and a sync followed it. At first, syncs of files that really lost rows, even nearly all, had to work without a flag. So we looked for evidence, and made the rest undoable.

| Idea | Verdict |
| --- | --- |
| No final line break | Not alone: editors and `"\n".join` make such files. With a size that is a multiple of 4,096 it is a full disk or a dead writer, and wrong once in 4,096. Kept so |
| The file is a prefix of the one last synced | So is a file whose last rows were removed on purpose |
| Refuse while a program has it open for writing | A logger or a spreadsheet holds it open for days. Kept only as a reason to wait 10 s instead of 1 |
| Wait until the file has come to rest | Kept. A nightly export that overlaps the sync is the usual cause. It costs up to 1 s, and only if something is to be deleted |
| Keep what was deleted on the node | It would outlive `purge`, and need its own mirroring and expiry |
| Keep it in a file of the user's, like `rsync --backup` | Kept, by default. Beside the imported file would be easier to find, but that folder may be read-only or published |

The saved records come from the same listing as the ETags that the delete is conditional on, so what is deleted is exactly what was saved.
The first version came back with `<` respelt as `\u003c`, by Go's JSON encoder; the round-trip test showed it.
It was also read like any other file, so columns that `--text` had kept out of searches came back searchable. Its records are now marked, and taken as they are.

## Deleting

`delete` lists, says the number, and sends back the ids with their ETags. One request with the conditions would be shorter, but could remove more than it
announced, and a sync needs the list anyway. A record rewritten in between is kept. An id that is already gone still gets its op, so that a retry waits for
the searches that hold the record, as its first attempt would have.

## Exporting after a removal

A removed node stores the roster that lacks it, so a search of its own archive had no eligible member and was complete and empty.

- A removed node now answers a search of its own archive alone from its disk, and refuses all others. With no witnesses left, it checks the disk against its own mark.
- `export` names each `--archive` in `after`. A name that is no member's is then missing, on every page, and the archive is asked whatever its manifest says,
  so an export just after an import is whole too.
- Naming every member that way would let any node that is down spoil every export. So an export of all archives compares the members before and after.
- A removed node does not start again, so `export --dir` reads its folder.
