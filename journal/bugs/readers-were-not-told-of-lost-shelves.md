# Readers were not told of lost shelves

**Found by** the independent tester of shelves (shelves-5).

**How it showed.** After `shelf accept-loss` a reader of `/changes` kept 2,001 records where the archive had 151. A search with a lost write's token was complete.

**Cause.** The entry changed only the table of shelves.

**Fix.** `Snapshot.noteLoss` starts a new history, for this and for a salvage. Earlier cursors get a 410, earlier tokens fail, and senders' batches are forgotten.

**Cost.** Tokens of writes that were not lost fail too. A machine of 0.4.0 does not do this.

**Test.** `shelver.TestALossOnTheShelvesStartsANewHistory`, and `remedies.TestRandomRemediesLoseOnlyWhatTheOperatorNames` for tokens.
