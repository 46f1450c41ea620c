# A page over shelves lacked some of the head's bodies

**Found by** the independent tester of shelves (shelves-2, shelves-3).

**How it showed.** A large page divided by zero. `export --dir` saved 1,264 of 1,300 records, and exited with 0.

**Cause.** The head spends a page's bytes on its own hits. Shelved hits with shorter ids then displace some, so the budget reaches hits of the head that have no body. Those were taken for shelved ones.

**Fix.** `fetchBodies` reads them from the head. An export of a folder stops a page at the first hit with no body, and fails unless its count is the store's.

**Cost.** None.

**Test.** `shelver.TestAPageHasItsBodiesThoughTheHeadHasTheLongerIDs`.
