# Slow counts were cut off by new records

**Found by** a review of [the permits of counts](counts-and-suggestions-outlasted-a-delete.md), on real processes (review-saved-1). No release has it.

**How it showed.** A client read counts of 10,000 tiles at 2 Mbit/s, while records were only added. Its connection was closed after 188 of 610 KB.

**Cause.** A reply that outlasts its hold is counted again, and is cut off if a bucket has lost a match. The second count also gives only the largest buckets, so one that had been overtaken seemed to be empty.

**Fix.** The buckets that seem short are asked for once more, by key. Taking a bucket that is left out of a full table for a kept one would have let a deleted title leave.

A delete and an insert in one bucket also cancelled out, so a deleted record's number left as that bucket's `max` (review-saved-3). A bucket is now short too if it no longer reaches its `min` or `max`.

**What remains.** Beside such an insert, a sum, a mean or the stats of one archive may still rest on the deleted record.

**Cost.** One more count of a few buckets, for a slow reply whose table has changed.

**Test.** `api.TestSlowCountsAreCutOffOnlyIfABucketHasLostARecord`, `planner.TestAllBucketsThatAreAskedForByKeyAreCounted` and `TestABucketIsShortIfAnotherRecordStandsInForItsLeastOrGreatestNumber`.
