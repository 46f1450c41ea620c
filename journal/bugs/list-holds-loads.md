# A listing that waits holds up large writes

**Found by** the independent tester of the fixes to time. It is open. The charging of listings for memory brought it, before which forty at once took over 3 GB.

**How it showed.** Beside two slow listings, a bulk of 1.3 MB took 7 s in place of 0.03.

**Cause.** Each listing is charged just over half of the line for large writes, even with `ids_only`, and for the whole of its scan. The line goes in order, so writes stand behind the listing that waits.

**Fix.** None was tried. Listings should have a line of their own, or be charged as they gather records.

**Test.** `bugs/run list-holds-loads`, which is expected to fail.
