# `publish --new-rows` failed at a node that was cut off, and took effect

**Found by** a test of real processes (queue-12).

**How it showed.** The command got 503 until it gave up, and exited with 1. The source's new rows were public all the same.

**Cause.** The route wrote its guard past the request's receipt, and took `ErrQueued` for a refusal.

**Fix.** It writes through the receipt, as every route now does.

**Cost.** None.

**Test.** `alonetest.TestAChangeOfAGuardIsQueuedLikeAnyWrite`.
