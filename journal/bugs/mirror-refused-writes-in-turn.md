# A mirror refused a lone client's writes

**Found by** the independent tester of the core (core-7).

**How it showed.** Of patches to one record, each by a new connection to the mirror, 39 to 50% got a 503 that blamed another request.

**Cause.** Such a request is dated loosely. The leader lets it follow an overlapping one only if its client is still connected, which it cannot see for a forwarded one. Nor did the mirror learn that it should date requests more closely.

**Fix.** The leader asks the mirror whether the client is connected. Its reply has the mirror date requests more closely.

**Cost.** One more round trip in that case. Over a round trip of more than 50 ms the first such write is still refused.

**Test.** `forward.TestAForwardedWriteThatWasGivenUpCannotUndoALaterOne`.

**What failed.** The mirror at first sent the write again, with the time at which it had last seen the client. See [listings-starved-a-forwarded-bulk](listings-starved-a-forwarded-bulk.md).
