# With one archive paused, a save took minutes

**How it showed.** Saving 64 records took 70 s on the map and by `export --min-coverage 0.1`, and 6,694 took over 215 s.

**Cause.** A timeout was taken for a page that is too large, so the page shrank to 4 records over three deadlines of 10 s. Every later page waited 10 s too:
its deadline followed the time of the page before, which was the wait itself.

**Fix.** An archive that newly goes missing is asked alone for one record, with the longest deadline. If it answers, the page needs more time or fewer records.
If not, it is given up: later pages still ask it, but with the deadline that the others need.

On 8 nodes with one paused, `export` now takes 10 s for 63 records and 11 s for 6,650.

**Not chosen.** Excluding the archive from later pages would wait for nothing, but `min_coverage` would then be judged without it, and it could not come back.

**Tests.** `exporter.TestAnExportWaitsLongOnlyOnceForASilentArchive`, and in Chromium "a save waits long only once for a silent archive".
