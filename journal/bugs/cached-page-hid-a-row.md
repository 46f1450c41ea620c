# A cached page hid a live row from both reads

**Found by** the independent tester of `watch` and web addresses (urls-2). Release 0.4.0 has it too.

**How it showed.** A cache had the first page from before a delete. The row that had moved up from the second was on neither, and a sync deleted its record.

**Cause.** Nothing kept a cache from answering both reads.

**Fix.** Each request has `Cache-Control: no-cache`.

**Still open.** A cache may ignore that. A refusal by `Age` was not built: behind such a cache the second read is nearly always the first one's copy, so no sync would delete.

**Cost.** Caches ask their server at each read.

**Test.** `TestEachRequestAsksPastCachesAndNamesNoReferer`, and `TestKnownPagesThatPassForAWholeAnswer` for what is open.
