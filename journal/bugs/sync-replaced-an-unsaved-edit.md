# A sync replaced an edit that was in no saved copy

**Found by** the tester of known bugs (hunches-4), with a `PATCH` during a sync.

**How it showed.** The edit got its 200 after the sync had saved the record, and was then overwritten. The exit code was 0.

**Cause.** The request that replaces named nothing that it had saved.

**Fix.** It names the moment of the listing that was saved, as a delete does. The node keeps each record that was written since, and the sync saves that one again. The copy keeps every version, and the undo takes the last.
An etag for each row would have been as exact, but would have changed the body's format and its limits. One hash of them all would let a single busy record hold up its whole batch.

**Cost.** One header, `Tidewater-Saved`. A machine of 0.6.0 passes over it, so the fault stays until both of an archive's are upgraded. A record that is written again after each of ten savings stops the sync.

**Test.** `sourcetest.TestASyncReplacesOnlyTheVersionThatItHasSaved`.
