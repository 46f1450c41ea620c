# A replay made a buffer that could never be flushed

**Found by** the independent tester of storage (storage-11).

**How it showed.** A node was killed with two very large writes in its logs. After the restart every flush failed, and soon every write.

**Cause.** The process had kept them in two buffers. The replay put both in one, which was more than a segment may hold.

**Fix.** The replay closes a buffer before a batch would take it past that limit. A node that is stuck in this way heals at its next start.

**Cost.** None.

**Test.** `store.TestAReplayMakesNoBufferTooLargeToFlush`.
