# A PATCH got round the check of its times, or kept an old box

**Found by** the independent tester of the API and the commands (its leads).

**How it showed.** A patch with `properties` twice left `datetime` outside the span. A patch of a geometry kept the geometry's own old `bbox`.

**Cause.** The check read the first `properties`, and the merge took the last. Only the record's `bbox` was dropped.

**Fix.** A patch that has a member twice is a 400. Both boxes are dropped, unless the patch gives them.

**Cost.** None.

**Test.** `api.TestAPatchThatHasAMemberTwiceIsRefused`, `api.TestAPatchOfAGeometryDropsItsOldBox`.
