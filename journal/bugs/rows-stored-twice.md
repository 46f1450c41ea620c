# Rows without ids were stored twice

**Found by** the independent testers of the clients and of the operator's tools (clients-9, operator-8), and known before for edited rows (K14).

**How it showed.** Saving a table again (`09:30` as `9:30`, or a second column of dates respelled), sorting it, or following the changelog's advice to import it once more gave every row a second record.

**Cause.** A derived id hashes only the chosen time columns by their meaning, and all else as text. The column of ids was judged by the first 1,000 rows.

**Fix.** The hash stays as it is, since a better one would have doubled what earlier releases stored. A row whose id is not stored is compared by meaning with the stored records
that no row stands for, and takes the id of its twin (`twins.go`, `meaning.go`). The column of ids is judged by the whole file.
An edited row without an id cannot be told from a new one, so a plain import still keeps both, but now says how many such records the file lacks.

**Cost.** An import first lists its source and reads the file once more. With new rows that have no ids, it also reads the source's records that the file lacks, and other records with derived ids in
the span of those rows; with `--replace`, in the whole archive.

**What failed.** Trying the old hash under each choice of time column was considered and not built. It cannot find the id of a spelling that the file no longer has.

**Test.** `TestTheSameRowsAreNeverStoredTwice` in `cmd/tidewater`, and `importer.TestTheOrderOfRowsDoesNotChooseTheIDColumn`.
