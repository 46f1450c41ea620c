# A complete page dropped a record that always matched, and showed half of a bulk

**Found by** the independent tester of the running cluster (history-1).

**How it showed.** With 900 records of 2 KB on one page and 40 corrections a second, 68 of 200 complete pages lacked a record that was never deleted, and 142 had records of two different bulks.

**Cause.** An archive's share of over 512 KiB comes in pieces. Each piece was read from a new snapshot, and the planner glued them together.

**Fix.** The owner keeps the snapshot of a reply that was cut short, until its last piece or the search's deadline, and a piece names the ask that it resumes.
All records of such a page are handed out at once, so a delete waits for the search and cannot spoil a later piece. Pieces go to the machine that answered first, node or mirror.
Every reply has its write sequence. The planner joins a piece only if that is the same and its hits are those that were listed; otherwise that archive's share starts again, with 4 MiB in one reply.

Starting again alone would not do: a page that takes longer than the gap between writes would never end.

The other second asks needed no change. The reply to one for records that came as sort keys, for a lower floor, or for fixed keys of a count replaces the first reply whole, count and all.

**Cost.** An owner keeps up to 256 snapshots, each until at most 5 s past its search's deadline. A delete of any record listed on such a page waits for that search, though the record may never be fetched.
An owner of an earlier release names no snapshot. Up to 4 MiB its share comes in one reply. A larger one has the right records, but may have some from before a bulk and some from after it.

**Test.** `planner.TestAPageInPiecesIsOfOneMoment`, `answer.TestThePiecesOfAPageAreReadFromOneSnapshot`, `answer.TestUnfinishedPagesAreBoundedAndEndWithTheirSearches`.
