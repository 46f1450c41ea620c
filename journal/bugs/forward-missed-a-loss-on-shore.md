# `forward` missed a loss on shore

**Found by** the independent testers of feeds and of suspects (feeds-3, suspects-19).

**How it showed.** The shore was restored to before or within a batch that a dropped link had cut. `forward` exited with 0, and half of the records were missing.

**Cause.** The two sides compared only the last batch that was begun, and the boat took an earlier one for "not begun yet".

**Fix.** The boat notes that a batch has begun. Each reply gives the shore's position, and each request carries the last one that acknowledged changes. The shore does nothing unless its history passed that, with no loss since. An idle `--follow` asks too.

**Cost.** One more request in each run, and one at least every ten minutes under `--follow`. A shore of 0.4.0 gives no position, so a restore to within a batch goes unnoticed there.

**Test.** `sourcetest.TestForwardNoticesAShoreThatLostAPartOfABatch`.

**Not used:** a cursor's point, whose hash has only 16 bits.
