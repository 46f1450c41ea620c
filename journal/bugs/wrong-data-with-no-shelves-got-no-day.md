# A head whose wrong data named no shelf destroyed the shelves' files

**Found by** the independent tester of failing shelves (racks-1).

**How it showed.** A head was given a backup from before `shelf add`, or `accept-loss` on empty data. Within a minute, merges or a retirement dropped the former data's files. With that data back, 2,166 to 7,250 records were lost.

**Cause.** The day of grace was wished only by data that had shelves, and was dismissed if the log had none yet. But it protects the history that was left, of which the present data tells nothing.

**Fix.** Going back always wishes it. The day begins with the first shelf.

**Cost.** An archive that gets its first shelves soon after a restore or a copy keeps replaced files on them for a day: 3.6 times the bytes, in one load. A purge ends that.

**What failed.** At first the wish waited for ever, as the independent tester of this fix showed (drafts-3). It now ends once one process has run for a day with no shelves.

**Test.** `shelver.TestAHeadWhoseDataNamesNoShelfDestroysNothingForADay` and `shelver.TestADayWithNoShelvesEndsTheKeeping`.
