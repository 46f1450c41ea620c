# A shelf that could not store its orders counted as down, or forgot them

**Found by** the independent tester of failing shelves (racks-3 and racks-4).

**How it showed.** After a `shelf add`, a read-only shelf counted as down, so its only copies were never moved. A shelf that had been full turned the mirror away after a restart.

**Cause.** A shelf stores its leader's epoch and its callers. It refused the order after any error but a full disk. After that one, it never tried again.

**Fix.** It obeys from memory after any error, and tries at each order until the disk has the same.

**Cost.** A shelf that restarts while it cannot write has its earlier callers until its head's next survey. It had those before too.

**Test.** `server.TestAShelfObeysOrdersThatItCannotStoreAndStoresThemLater`.
