# An export that was resumed at another member had parts of two archives' own records

**Found by** a review of the design, and the independent tester of seeds (review-3, seeds-3).

**How it showed.** The file had 500 of 1,500 `own` records, and its receipt said complete.

**Cause.** The plan kept only whether there was a token. What a token shows depends on the member.

**Fix.** The plan keeps that member's archive. With a token, `--url` may not list two members.

**Cost.** An unfinished export of 0.4.0 starts over.

**Test.** `sourcetest.TestAResumedExportIsOfOneReaderAndOfThePresent`.
