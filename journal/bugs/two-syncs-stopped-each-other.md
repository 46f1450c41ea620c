# Two syncs that overlapped stopped each other

**Found by** the independent tester of the fixes to imports (moments-3). [A fix](older-sync-undid-corrections.md) caused it.

**How it showed.** The earlier sync wrote a batch while the later read its file. Both exited with 1, and 17,800 of 40,000 rows had the correction of neither.

**Cause.** The later one took any recent write for a rival, by `idle_ms`. Its own first batch then stopped the earlier one, by its moment.

**Fix.** Only the moments decide, so the later one goes on.

**Test.** `sourcetest.TestAnEarlierSyncDoesNotStopALaterOne`.
