# `/changes` named hidden records to a new reader

**Found by** the independent tester of hidden records (guards-8).

**How it showed.** `cursor=start` listed as deleted the id of a record that had been public, and was now hidden.

**Cause.** A first window listed all that had gone since the horizon, though its reader had no copy of any.

**Fix.** It lists them only for the archive's own reader, since `forward --from start` must send them.

**Cost.** None.

**Test.** `store.TestChangesNameAHiddenRecordOnlyToReadersWhoMayHaveIt`.
