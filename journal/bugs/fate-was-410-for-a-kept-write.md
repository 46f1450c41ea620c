# The fate of a write was 410 where the node could not tell, and 503 where it could

**Found by** a test of real processes (queue-9, queue-10).

**How it showed.** After a new key, a write that every member served had the fate 410, "send it again". A copy that owed a home lease gave 503 for a write that it lacked, for the whole debt.

**Cause.** A new key or a salvage empties the lineage, and an unknown era passed for a lost one. The request for a fate always waited as a delete does.

**Fix.** A write that the store does not keep takes a round and no more. It gets 410 only if the lineage reaches back before its sequence, and no shelf's loss has followed it. Otherwise it gets 409. Keeping the old eras would tell more after a new key, but they are of another key's incarnations, and say nothing after a salvage.

**Cost.** A new status. `forward` stops at it and asks for `--from start`, as at a 410.

**Test.** `alonetest.TestANodeThatOwesTellsWhichWritesItLacksAndWhichItCannotKnow`.
