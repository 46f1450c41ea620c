# Parts that came during every read starved a followed source

**Found by** the independent tester of overlapping imports (overlap-1).

**How it showed.** A read took 3 s, and a part was appended every 2 s. A row that was marked `own` stayed public, and a new one was not loaded.

**Cause.** The fix of [a stale read](followed-source-loaded-a-stale-read.md) gave up before the first write after any later import.

**Fix.** That part is undone. A load gives up there only after a restart or a change of the lead. Otherwise the node judges each row, and bars new ones after a later sync.

**Cost.** A later sync by the 0.4.0 command looks like a part, so [only its deletes](sync-adds-rows-after-a-restart.md) bar rows.

**What remains.** An overtaken load deletes nothing, and stops at its first batch with a correction. A hiding in a corrected row or a later batch waits too. No cure was built.

**Test.** `sourcetest.TestASyncHidesAndAddsRowsAfterAPartThatCameWhileItRead`.

**Expected to fail.** `sourcetest.TestKnownCorrectionThatAPartHoldsUp`.
