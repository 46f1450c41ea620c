# A sync that was overtaken added rows that the newer one had deleted

**Found by** the independent tester of the fixes to imports (moments-2).

**How it showed.** A later sync deleted a row, or corrected and hid one with no id. The earlier one, which was already writing, added the public version again. Both exited with 0.

**Cause.** An overtaken sync was kept only from replacing.

**Fix.** The node keeps the latest moment that a sync of each source has named. An earlier sync adds nothing after that one's first write, and stops with exit code 1. A plain import or a restart does not stop additions, since no other load may have those rows.
What the earlier one adds before then may follow the later one's listing. So a sync that hears of any import during its read lists the source once more, and exits with 1 if it has gained records that the file lacks.

**Cost.** One more listing where imports overlap. A job whose every run is overtaken before it reaches its new rows never adds them, and each run exits with 1.

**What remains.** The later sync hears of nothing if the earlier one writes only between its question and its first write. The row stays until the next sync. A listing at the end of every sync would show it, but would also fail each sync beside which a part is appended. That was not built.

**Tests.** `sourcetest.TestASyncThatIsWritingAddsNoRowThatALaterOneHasDeleted`, `TestASyncTellsOfRowsThatAnEarlierOneAddedAfterItsListing` and `TestASyncStillAddsRowsBesideALaterPart`.

**Expected to fail.** `sourcetest.TestKnownRowThatAnEarlierSyncAddsJustBeforeALaterOneWrites`.
