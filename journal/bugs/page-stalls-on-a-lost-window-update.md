# A page stalled for 14 s when a window update was lost

**Found by** the tester of networks (networks-5).

**How it showed.** A client paused in a large page until its window was full. The packets that it sent as it read on were lost, and the page went on only 14 s later.

**Cause.** The kernel probes a full window only while it holds bytes that do not fit, and it is never given records for which there is no room. The keep-alive of 15 s was the first packet to ask.

**Fix.** After half a second without room, the keep-alive runs every second until the write is through. Its answer carries the window. The page now takes 0.8 s.

**Cost.** One small packet a second to a client that does not read. Giving the kernel one byte too many would have it probe by itself, but that byte is part of a record, and could leave at any later time.

**Test.** `delivery.TestAClientThatHasNoRoomIsProbedUntilItHas`.
