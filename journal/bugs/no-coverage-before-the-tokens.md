# A mirror with no tokens yet refused a search with no coverage

**Found by** the independent tester of hosted mirrors under load (hosted-5).

**How it showed.** A search with a token, at a mirror that its node had yet to reach, got a bare 503.

**Cause.** It was refused where tokens are checked, which comes before any coverage is made.

**Fix.** It is the refusal of a mirror with no roster: its own archive is missing, and the roster is in doubt. It names no other member, since it cannot tell who may see them.

**Cost.** None.

**Test.** `api.TestAMirrorWithNoTokensYetRefusesASearchWithCoverage`.
