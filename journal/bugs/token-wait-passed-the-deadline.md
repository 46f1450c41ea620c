# A mirror's wait for news of its tokens passed the deadline

**Found by** the history checker, in `.ci/promises` and `.ci/take-over`.

**How it showed.** A mirror that had just started answered searches with a token up to 3 s late, and with no coverage.

**Cause.** The [fix for revoked tokens](mirror-took-revoked-tokens.md) waited for up to 4 s before the search had been read.

**Fix.** A search or a get confirms its token where it waits for its turn, for at most half its deadline. The refusal lists every archive as `recovering`.

**Cost.** In those first seconds such a search is refused, where it might have been answered late.

**Test.** `api.TestAnUnconfirmedTokenIsRefusedOnTimeAndWithCoverage`.
