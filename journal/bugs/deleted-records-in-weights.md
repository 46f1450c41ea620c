# Deleted and replaced records counted in the weights of words

**Found by** the independent tester of searches (search-2).

**How it showed.** One of two records with "diesel" was patched 200 times. By relevance, `oil OR diesel` then had both last and not first, until a merge happened to run.

**Cause.** An archive's statistics were the sums that its segments and buffers store, and those include deleted docs.

**Fix.** The share of the deleted docs is taken off. A word's postings are read only in the leaves that have deleted docs.
A segment keeps the total length of the last set of deleted docs that it was asked about, and reads only the difference.

**Cost.** Statistics of an archive with deleted records are no longer one look-up a word, so they can now be stopped at the deadline.
The first search by relevance after a start reads the length of every deleted doc. A member of an earlier release still counts its deleted records.

**Test.** `index.TestWordStatisticsAreThoseOfTheLiveRecords`, `answer.TestRewrittenAndDeletedRecordsDoNotCountInStatistics`.
