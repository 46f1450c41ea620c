# Refused records kept new ones from the shore

**Found by** the independent tester of cursors (cursors-2, cursors-3).

**How it showed.** No new record arrived if the refused ones were more than a call carried, or more than 128 MiB.

**Cause.** Each run first offered all refused records again, in large requests, and fetched up to 1,000 in one search.

**Fix.** New changes go first. An offer, or a batch that was cut short, begins with small requests, and is fetched 16 records at a time.

**Cost.** Such a batch takes more requests, and is still held in memory whole. New changes wait for the rest of one offer that was cut short.

**Test.** `sourcetest.TestRefusedRecordsHoldUpNoNewOnes`.
