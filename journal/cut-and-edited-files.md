# Files that were cut, edited or paged

**Status: current.**

## The problem

Three scripts showed an import that exits with 0 and leaves a wrong archive. A pipe's producer was killed after 15,100 of 20,000 rows, and `--sync` deleted 4,900 records.
A table with no ids had one cell corrected, and the old value was still found. The first 100 Items of a search loaded with no word of its `next` link.
The first two had been filed as incurable, since each has a twin run with the same bytes. That proves only that the command cannot always act. It can ask.

## A cut between rows

| option | verdict |
| --- | --- |
| Delete only up to a count that the command names | Removes the class, but the contract says that `--sync` alone deletes. Not built |
| Require a flag if the last import's last row is missing | Fails when the rows change order: with a quarter cut off a shuffled table, that row is still there three times in four. It also refuses the commonest edit, the removal of the latest entry |
| Learn how the pipe's writer ended | It is not our child, and `producer > file` has the same fault. Not built |
| Trust a gzip trailer | `producer \| gzip` writes a good one after the producer's death. Only a closed JSON list and a workbook count as showing their end |
| Store each row's place in its record | One inserted row would rewrite every later record. Not built |
| Note the order of the ids in the user's state folder, and delete a record only if the file, in that same order, goes on past its place | Kept (`order.go`). It costs 8 bytes a row on disk |
| With no note, take ids that rise all through the file as the order | Kept beside it. I first thought the note enough, until the tests, which give each run a new state folder, showed what a job in a container would meet |

A run that kept records does not save its order, or a second run of the same cut file would find it unchanged.
`--whole` is apart from `--delete-many` so that a nightly job which checks its producer keeps the limit on a large share.

Without `--sync`, half a last row used to replace the whole one. That is now refused in a pipe, and at a multiple of 4,096 bytes, where a writer that buffers dies; elsewhere a missing line break is an editor's habit.

**What remains.** Removing the last entry by hand [needs `--whole`](bugs/sync-followed-a-lost-last-row.md).
And a row that has moved behind all the others, as PostgreSQL moves an updated one, is deleted if the cut falls exactly between the old last row and the first moved one. Any other cut shows.

## An edited row

| option | verdict |
| --- | --- |
| Replace the old record | A plain import may delete nothing, and [taking such rows for one](bugs/twins-by-respelled-ids.md) has overwritten records |
| Ask whenever the file has a new row and lacks a record | It would stop everyone who loads files with distinct ids under one source |
| Ask only if one of the two has a derived id, the ids may be spellings of one, or all else in the two is equal | Kept (`edits.go`). `--sync` and `--append` are the answers |

The cost is a flag for a rolling log with no ids, and a comparison with the source for imports with `--id`, which had none.

## A page

The sync already read what a collection says of itself. Now every import does, and exits with 3. The list of exact paths became a walk over the members by their keys, so that
`meta.pagination.total_pages` and `totalPages` are one case. A collection's `properties` count only for two names, since `total` there may be a count of birds.

**Tests.** `cmd/tidewater/wholefile_test.go`.
