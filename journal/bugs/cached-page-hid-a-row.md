# A cached page hid a live row from both reads

**Found by** the independent tester of `watch` and web addresses (urls-2). Release 0.4.0 has it too.

**How it showed.** A cache had the first page from before a delete. The row that had moved up from the second was on neither, and a sync deleted its record.

**Cause.** Nothing kept a cache from answering both reads.

**Fix.** Each request has `Cache-Control: no-cache`. A cache may ignore that, so a second read of several pages confirms nothing if one has an `Age` above 0, unless `--whole` is given.

**Still open.** A cache that sends no `Age`. And one cached file still confirms its own gap: its rows are of one age, and a refusal would stop the deletes of most tables on a CDN.

**Cost.** Caches ask their server at each read. Behind one that does not, deletes from pages need `--whole`.

**Test.** `TestEachRequestAsksPastCachesAndNamesNoReferer` and `TestPagesFromACacheConfirmNoDelete`. For what is open, `TestKnownPagesThatPassForAWholeAnswer` and `TestKnownCachedFileThatConfirmsItsOwnGap`.
