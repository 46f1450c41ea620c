# A deleted hidden record with no source held back no row

**Found by** an independent tester of known bugs (hunches-13, which is K320), with a script against real nodes.

**How it showed.** A row with its id was public in a source that had once had an embargo.

**Cause.** That source's lifted setting was taken for what had hidden the record.

**Fix.** If a record with no source may be the one that was deleted, the row is held back by that record's audience.

**Cost.** After such a delete, a row that returns to an embargoed source may be held back as `own`.

**Test.** `sourcetest.TestADeletedHiddenRecordWithNoSourceHoldsBackItsRow`.
