# A purge leaves the ids of records that the shore refused

**Found by** reading, in the check of the first fixes. **It is open**, and no cure was built.

**How it showed.** The shore refused a record. The boat deleted it, and ran `purge --give-up-deletes`. Its id was still in `forwarded-to-ARCHIVE`.

**Cause.** That file lists refused changes so that they are offered again, and only `forward` writes it. A purge would have to drop those whose records are gone, beside a `forward` that may be running.

**Test.** `sourcetest.TestKnownIDOfARefusedRecordThatOutlastsAPurge`, which is expected to fail.
