# An edited copy of a record lost its own visibility

**Found by** the independent tester of the fixes for hidden records (audience-7).

**How it showed.** An `own` record of a `members` source was read, changed to `members` and `PUT`. Publishing the source published it.

**Cause.** A value that equalled the source's was always taken for the source's.

**Fix.** A value that differs from the stored one is the record's own. A copy that is written back unchanged still changes nothing.

**Cost.** None.

**Test.** `hiddentest.TestNoRewritePublishesARecordUnasked`, "an edited copy".
