# `forward --from now` and `watch` began when the link came

**Found by** the independent testers of feeds and of seeds (feeds-4, seeds-4).

**How it showed.** Both said "Waiting, and skipping nothing", and skipped what was written while they waited.

**Cause.** They took their first cursor only once the other side answered.

**Fix.** `forward` takes it from its own node at once. The shore's name is not known yet, so it is saved under a hash of the token. `watch` has nobody else to ask, and fails.

**Cost.** Both exit with 1 if they are to begin now and their node is not up.

**Test.** `sourcetest.TestFromNowIsWhenItIsSaidAndNotWhenTheLinkComes` and `TestWatchDoesNotWaitWithNoPlace`.
