# A mirror sent a record after its delete

**Found by** the independent tester of the core (core-6).

**How it showed.** A patch at the mirror got its reply, with the whole record, over a second after that record was deleted and its id used again.

**Cause.** The mirror held whichever record had the id now, and sent the older one that the leader had returned.

**Fix.** The record is sent only if it has the ETag of the one that is held.

**Cost.** A forwarded write whose record was replaced meanwhile is acknowledged with no body.

**Test.** `api.TestAForwardedReplyHasNoRecordWhoseIDHasBeenTakenSince`.
