# An id that spells a number did not compare as one

**Found by** the independent tester of searches (search-6).

**How it showed.** A record written with `"id": 17` was not found by `id = 17`, `id > 10` or `id IN (5, 17)`, and `id <> 17` found nothing either.

**Cause.** An id was tested as text alone, and `IN` dropped its other literals. The same held for ids that spell a time, and for `collection`.

**Fix.** `Test.HasString` gives an id and an archive's name the values that a property's string has. Such a test names the new reading of values, so members of different releases answer each other `unsupported` for it.

**Cost.** `id = 17` also matches `017`, so no archive is ruled out by it. `id = '17'` is as quick as before.

**Test.** `cql2.TestAnIDAndAnArchiveCompareLikeAnyString`, `query.TestReleasesAnswerEachOtherUnlessAQueryMeansSomethingElse`.
