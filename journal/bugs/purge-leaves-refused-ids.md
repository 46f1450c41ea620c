# A purge left the ids of records that the shore refused

**Found by** reading, in the check of the first fixes.

**How it showed.** The shore refused a record. The boat deleted it, and ran `purge --give-up-deletes`. Its id was still in `forwarded-to-ARCHIVE`.

**Cause.** That file lists refused and unsent changes so that they are offered again, and only `forward` wrote it.

**Fix.** Such a purge ends by removing each change that was listed when it began, and whose record is gone. A write of no record takes the place of unsent ones, since an empty batch would count as begun.

**Cost.** The listed deletes are given up too, as the flag says. If there is an id to remove while `forward` runs, the purge exits with 1 and asks to stop it.

**Limit.** Without the flag, a listed delete stays until it is sent. A file that cannot be read is left as it is.

**Test.** `sourcetest.TestAPurgeLeavesNoIDOfARefusedRecordThatIsDeleted` and `TestABatchWhoseRecordsAreAllGivenUpStopsNoForward`.
