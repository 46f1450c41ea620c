# Tokens of over 1,024 runs of a node made it missing

**Found by** the tester who followed the leads (leads-25).

**How it showed.** A search with one token from each of 1,025 runs of a node was refused, with that node missing as `timeout`. The node logged a malformed message from a sound member.

**Cause.** A list may have 10,000 entries, but an ask could carry only 1,024 writes.

**Fix.** The ask's limit is the list's, and a GET of a record has that limit too. Tokens are merged by sorting, and strangers are found by a set: both took quadratic time.

**Cost.** None. A member of an earlier release still turns such an ask away.

**Test.** `planner.TestASearchMayHaveATokenOfAnotherRunInEachEntry`.
