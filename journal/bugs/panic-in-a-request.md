# A panic in a request could end the node, or leave it running in doubt

**Found by** a developer, by reading, after one ask had crashed members (faulty-L3).

**How it showed.** It has not been seen. A panic while a bulk's lines were parsed would have ended the process. Any other would have been logged as a failed connection,
with no reply, and the node would have gone on even if the store was half changed.

**Cause.** net/http recovers from every panic of a handler's own goroutine, and from no other.

**Fix.** A handler, and each goroutine that it starts, turns a panic into a 500 and a log line with the stack. A search that panics is finished, so that it keeps no turn.
A panic while a write or a step of the roster is applied, or while the order of writes is locked, ends the process.

**Cost.** None.

**Test.** `api.TestAPanicCostsOnlyItsRequestAndIsLoggedAsABug`, `bug.TestAFatalPanicEndsTheProcessThoughItsCallerContainsPanics`.
