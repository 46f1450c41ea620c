# Hiding a record on shore dropped a boat's edit

**Found by** the review of known bugs.

**How it showed.** A boat's batch was cut short, and the shore hid one of its records. The resumed forward gave that edit up, and exited with 0.

**Cause.** A batch yields to whatever was written on shore since it began. Only a setting of the source was marked as no edit.

**Fix.** `markUnedited` marks every write that changes only who may see a forwarded record: a `PATCH`, a `PUT`, a bulk, an import or a restriction.

**Cost.** Such a record has `tidewater:source_unedited_since` until its next edit. A write on shore to a forwarded source reads its records once more.

**Test.** `sourcetest.TestHidingOrPublishingARecordOnShoreCostsAnInterruptedBatchNothing`.
