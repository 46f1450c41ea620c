# A 429 came after the deadline

**Found by** `.ci/hidden`, the first history with two clients.

**How it showed.** Two searches had expired while their node was paused. Each got its 429 just over 100 ms after the node ran again.

**Cause.** A search waits for its share for half its deadline, or is held for 100 ms before it is turned away. Both were counted from when the handler began, and not from when the search arrived.

**Fix.** They end half a deadline after the arrival.

**Test.** `TestTheWaitForAShareCountsFromTheSearchsArrival` in `internal/node/api`.
