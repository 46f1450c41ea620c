# A listing that waited held up large writes

**Found by** the independent tester of the fixes to time. The charging of listings for memory brought it, before which forty at once took over 3 GB.

**How it showed.** Beside two slow listings, a bulk of 1.3 MB took 7 s in place of 0.03.

**Cause.** Each listing was charged just over half of the line for large writes, even with `ids_only`, and for the whole of its scan. The line goes in order, so writes stood behind the listing that waited.

**Fix.** A listing stands in no line of writes (`api/list.go`). Its scan finds only ids. It then reads one record at a time, and charges the budget of bytes in transit for what it makes of each.
The page ends where that has no more room, and past 4 MiB takes only what leaves half of the budget free. Four listings are made at once, which bounds what cannot be charged in advance: a page's ids, and one record.

The bulk takes 0.03 s again. Forty listings at once with `whole`, over records of 3 MB, were all answered in 8 s with a peak of 517 MiB, against 27 s and 609 MiB. Those are single runs on three cores.

**Cost.** A page may be shorter while memory is scarce, and is a 503 if not even its first record fits. Each record is looked up once more: a page of 20,000 took 0.38 s in place of 0.32.

**What failed.** At first a page grew like any other request, by cutting off clients that had been slow for a second. The independent reader of this fix showed that four listings
then ended every slow upload and page, 6 of 6. None of 6 is ended now.

**Test.** `api.TestListingsRunTogetherAndThoseThatWaitHoldUpNoWrite`, `TestAListingsPageEndsWhereItsMemoryDoes`, `TestALongListingCutsOffNoSlowClient`.
