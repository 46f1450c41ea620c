# A boat lifted the setting that the shore gave its source

**Found by** the independent tester of the fixes for hidden records (audience-2).

**How it showed.** The shore hid a boat's source. Each record that the boat then edited or added was public there.

**Cause.** The fix that parted a record's value from its source's kept the boat's value in the source's mark, where the shore's setting is too.

**Fix.** The boat's value has a mark of its own, and the strictest of the three holds. A new forwarded record takes its source's setting.

**Cost.** Up to three searches for each forwarded batch with new records, on a shore that has hidden ones.

**Test.** `hiddentest.TestNoRewritePublishesARecordUnasked`, "a boat's source".

**Not chosen.** Refusing a setting for a boat's source. A shore of 0.4.0 may rely on one.
