# A late planner hung up with no coverage

**Found by** the review of the manual against the project's aims.

**How it showed.** A page whose records expired after it was made, and before its first byte left, ended in a closed connection. A pause or a lack of CPU can fall between the two.

**Cause.** The page had been written to `net/http` by then, which cannot take a reply back.

**Fix.** The connection's writer still holds all of it. It now sends in its place the reply that a page which expired sooner gets, with its coverage, and then closes the connection.

[The alarm](../alarm.md) has since replaced this fix, and covers TLS too.

**Still open.** A node that is short of memory still cuts off a slow reader, and a request whose head has no room.

**Cost.** None.

**Test.** `api.TestAPageThatExpiresJustBeforeItLeavesIsRefusedWithItsCoverage`.
