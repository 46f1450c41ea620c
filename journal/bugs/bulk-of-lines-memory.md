# A bulk of plain lines took 40 times its size

**Found by** the independent tester of the HTTP port (port-5).

**How it showed.** 60 MiB of two-point LineStrings, each 10 to 20 degrees long, took a node to over 2 GiB.

**Cause.** Such a record has about a hundred places. A segment's builder kept the summaries of 16 runs of records, and a draft's backlog one for each 256 records, however large those were.

**Fix.** Both count the size of what they hold. Past 64 MiB the builder reduces its summaries, and the backlog keeps only the union of their outlines. The same bulk takes 775 MiB, in one run.

That is still [more than a write is charged](distinct-words-memory.md).

**Cost.** The builder reduces more often. A node that is loaded with such records while it rebuilds its keys may match any word until the next rebuild.

**What failed.** Cutting the visits inside `summary.Of` as they gathered left the peak at 2.6 GiB. One call was not the trouble, as a heap profile then showed.

**Test.** `summary.TestABuilderReducesWhatItHoldsByItsSize`, `manifest.TestAFullBacklogGrowsNoLongerAndThenMatchesAnyWord`.
