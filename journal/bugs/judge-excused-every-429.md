# The judge excused every 429

**Found by** the review of changed fault tests (K235).

**How it showed.** A history with hidden records passed with any number of 429s. `.ci/upgrade` had met some, and was changed to search with the recorder's token, so that it had no second client.

**Cause.** The judge had no rule for fair shares. It could only allow all 429s, or none.

**Fix.** It holds each against the promise. Another client must have searched at that machine within 10 s. The client's own line must have been full, which takes four other reads, or the read must have waited half its deadline behind one.
The reply must have `Retry-After` and a coverage. `.ci/upgrade` has its second client back, notes its visits for the judge, and fails if that client gets a 429.

**Cost.** None. The judge cannot see the size of a share, so it takes the least that there can be.

**Test.** Seven histories in `judge.TestEachCheckCatchesItsPlantedFault`.
