# A cursor missed one loss of data in 65,000

**Found by** the review of the manual's limits (K136).

**How it showed.** A point of one history passed in another whose process had the same 16-bit hash.

**Cause.** The hash was kept short so that a cursor of 1,000 archives fits in a URL.

**Fix.** It has 24 more bits, in fields that 0.4.0 passes over. A cursor takes them until it has 7,000 characters, which covers about 600 archives. Past that the bug remains for the later ones.

**Tried.** With no limit, a cursor of 1,000 archives has 8,080 characters at 100 writes each, 9,414 at 10,000 and 10,747 at a million. It would no longer fit in a URL of 8 KB.

**Cost.** Four characters for each archive in a cursor, and six bytes in each manifest's head.

**Test.** `store.TestACursorTellsHistoriesApartWhoseLowBitsAgree` and `ask.TestAPlaceTravelsWithTheWholeOfItsMakers`. `store.TestKnownLossThatACursorsHashMisses` shows what is left.
