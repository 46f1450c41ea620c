# A redirect dropped a bare or repeated parameter unnoticed

**Found by** the independent tester of `watch` and web addresses (urls-6). Release 0.4.0 has it too.

**How it showed.** A redirect lost `?all`, one of `?site=a&site=b`, or `?key=k;lang=en`. A sync deleted what the new address did not show.

**Cause.** Only first values were compared, and `URL.Query` skips pairs with a semicolon.

**Fix.** Each name must keep as many different values, and a bare name must stay.

A later page is doubted if a redirect leads to another server, path or query, and it is then empty. A cursor may rightly be redirected to an address with no query, so one with rows is not.
At first the path counted only where there was no query. But nginx keeps the query when it redirects, as the independent tester of caches showed (caches-2). Then only the end of the path counted, and the last tester lost rows to `/maintenance/items` (spare-2).
An exception for the first page's path lost them again, and so did another server or query (paths-1, paths-2). So no exception is left but a new spelling.

**Cost.** Deletes need `--whole` behind a redirect that drops `?12345` or joins two values into one, or that moves an empty last page, as an API may that has moved and keeps its old links.

**Test.** `TestARedirectMayRespellAQueryButNotShortenIt`, and `TestTheLastOfSeveralPagesIsDoubtedOnlyWithCause`.
