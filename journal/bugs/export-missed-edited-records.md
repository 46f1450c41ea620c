# A complete export lacked edited records, and had others twice

**Found by** the independent testers of feeds and of tables (feeds-14, feeds-25, tables-16, K128).

**How it showed.** A record whose date was corrected between two pages was on both or on neither. A resumed export had deleted records, and half of a newcomer's.

**Cause.** Each page is of another moment, and nothing looked back.

**Fix.** An export of several pages takes a cursor of `/changes` first. After the last page it takes out every record that changed, and merges in those that still match. An archive that began empty is read anew, since a reader at the start is told of no delete. An archive that cannot tell its changes counts as missing, unless a search shows that it has no match.

**Cost.** The first page is fetched twice, and every member is asked at the end. If anything changed, the spool is written once more. A purge during an export makes it start over. A node of 0.3.0 has no changes, so the receipt lists its archive as `unchecked`.

**Test.** `sourcetest.TestAnExportHasEachRecordOnceAndInOrderWhileTheyAreEdited` and `TestAResumedExportIsOfOneReaderAndOfThePresent`.
