# `--sync` deleted records that it should have kept

**Found by** the independent testers of the clients and of the leads (clients-4, -8, -17, leads-8, leads-9), and known before for a cut between rows (K6).

**How it showed.** A sync exited with 0 after deleting most of its source, when the file was cut inside a last cell, was a gzip file still being written, had been replaced
while the sync waited for its node, was a server's error reply, or was a partial export or one page.

**Cause.** A sync deleted whatever it had not seen, unless one of a list of known signs spoke against it. It watched the open descriptor, which for gzip was a scratch file,
and it listed the source only after loading.

**Fix.** It lists the source, reads the whole file, and decides before it writes (`plan.go`).

- The layout is compared with that of up to 1,000 stored records (`traits.go`). Another table loads nothing, so a second run finds the same evidence.
- What a collection says about itself is read (`claims.go`).
- A last row with no line break counts as whole only if it equals a stored record. That replaced the comparison of its last cell.
- The path must still name the unchanged file after the versions to delete were read. A later import of the source on that machine stops the deletes too (`rival.go`), which covers pipes.
- A large share needs `--delete-many`. That flag overrides none of the above.

**Cost.** One more reading of the file, and one more listing of ids. Dropping a column needs one import without `--sync`. A table with no final line break cannot change its last row in a sync.
A cut between rows that loses a small share is still followed: it is a valid shorter file, and the saved copy undoes it.

**What remains.** Each case has two runs with the same bytes and different right results. Most are [now questions](../cut-and-edited-files.md).

| run | its twin |
| --- | --- |
| A file lost its last row in a copy. | Its owner deleted that row. Both [now need `--whole`](sync-followed-a-lost-last-row.md). |
| A sync is held up before its first request, and another machine imports a newer table meanwhile. | The sync was begun after that import, to take its rows out again. The two overlap in the first run, so either order is a serial one. |
| A row with no id was edited, or a spreadsheet turned its id `007` into `7`. | The file is a further one of the same source, with a like row of its own. A plain import may delete nothing. [Taking such rows for one](twins-by-respelled-ids.md) overwrote records. |
| `lat_Kertau` names a datum. | It names a ship, as `lat_Tern` does. The column is used only if a flag names it. |
| Two stray quotes join two rows of only text. | A cell has a line break and a comma, which is valid CSV. |

**What failed.** Storing the layout with the source was considered and not built: sources of earlier releases would have had none, and the records show it already.
A lock would have made the later sync wait for a stalled one.

**Test.** `TestSyncDeletesOnlyOnProofOfTheSameWholeTable`, `TestSyncOfAFileThatIsOutdatedMeanwhile` and `TestSyncOfALargeShareMustBeConfirmed`, in `cmd/tidewater`.
