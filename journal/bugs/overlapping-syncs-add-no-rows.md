# A job whose syncs always overlap adds no new rows

**Found by** the independent tester of overlapping imports (overlap-3).

**How it showed.** A growing log was synced every 3 s, and each run took longer. Each exited with 1, and no new row was loaded until the job stopped.

**Cause.** [A fix](older-sync-added-deleted-rows.md) bars every new row once a later sync writes, and a log's new rows come last.

**Not fixed.** No cure was built. The bar stays, since the old bug was worse: it published hidden rows with exit code 0. Sending the new rows first is untried.

**Expected to fail.** `sourcetest.TestKnownNewRowThatAnOverlappingSyncHoldsUp`.
