# A write that waited for its mirror's room undid later ones

**Found by** the independent tester of the fixes to storage. No release had it: the cure for [a full mirror](full-mirror-holds-deletes.md) brought it.

**How it showed.** With a sound mirror, an abandoned PUT of 1 MB replaced a later, acknowledged one, and abandoned bulks brought back 11 of 16 deleted records.

**Cause.** Once a batch is in the store's queue, later writes of its records are let go. The store then refused the group for want of room at the mirror, and `Node.Write` tried the batch again, behind them.

**Fix.** A batch that has been queued is never tried again, whatever the error. So that this is seldom a 503, the check before the queue counts all records in flight, with what the log adds to them.

**Cost.** A write can get a 503 if the mirror's hold shrinks between the two checks.

**What failed.** At first that check left out the heads of the log's sectors, and the same tester got a needless 503 for a lone write just under the hold.

**Test.** `TestWritesThatWaitForTheMirrorsRoomKeepTheirOrder` in `cmd/tidewater`.
