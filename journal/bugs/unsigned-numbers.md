# Whole numbers from 2^63 up were compared as doubles

**Found by** the independent tester of searches (search-4).

**How it showed.** `cell = 9926595690882924545` also returned the records with `...547` and `...549`, and `<>` and `>` left them out. `delete --where` uses the same filter.

**Cause.** A value kept its distance from a double only if it fitted an int64.

**Fix.** A number whose nearest double is from 2^63 to 2^64 is that double, followed by its signed distance from it. Since the double still comes first, its bin in a census is the same as before,
so summaries and manifests of either release stay right and need no rebuild. Columns hold whole values, and have a new version. The earlier ones serve every test that has no edge in that range; for the others the records are read until the rebuild.
A query with such an edge names a new reading of values, so members of different releases answer each other `unsupported` for it, and for nothing else.

**Cost.** Each segment's columns are rebuilt once, in the background.

**What failed.** Encoding it as an int64 is, by the double below it, moves a number just under the edge of a bin into the bin before. An earlier census would then rule it out.

**Test.** `property.TestNumbersKeepTheirOrder`, `property.TestAnUnsignedNumberIsInTheBinOfItsNearestFloat`, `index.TestEarlierTermsAndColumnsGiveRightAnswersBeforeAndAfterTheirRebuild`, `query.TestReleasesAnswerEachOtherUnlessAQueryMeansSomethingElse`.
