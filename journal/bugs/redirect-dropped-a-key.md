# A redirect that dropped a key deleted the records that needed it

**Found by** the independent tester of imports and sources (rows-9).

**How it showed.** `/old?key=secret` was moved to `/new`, which showed a visitor's view. A sync deleted 8 of 40 records.

**Cause.** Only a lost password was noticed.

**Fix.** A redirect that drops any parameter of the address holds back deletes. Keys have too many names to list.

**Cost.** Deletes need `--whole` behind a redirect that drops a harmless parameter, as one to a signed address may.

**Test.** `sourcetest.TestARedirectThatDropsAKeyDeletesNothing`.
