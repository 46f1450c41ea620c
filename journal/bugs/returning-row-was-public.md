# A hidden record was public after its row had been missing

**Found by** the independent tester of an office's daily work (desk-15).

**How it showed.** A record was hidden by `PATCH`. One sync lacked its row, and the next added it as public. So did a boat's undo, on shore.

**Cause.** An import passed over its own source's notes of deleted records, and a forward looked at none.

**Fix.** A row that returns to its source takes its deleted record's own values. On shore, a new record is hidden if more could see it than the last of its id, and `forward` lists it.

**Cost.** A shore that has had hidden records reads its list of what has gone for each request with new ones. That list does not say why a record was hidden, so an embargo or the boat's value becomes a visibility that only the shore lifts. Both remember for about a month, and the shore only until a purge.

**Test.** `sourcetest.TestAHiddenRecordWhoseRowWasMissingComesBackHidden`.
