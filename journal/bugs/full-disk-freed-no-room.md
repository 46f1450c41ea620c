# A full node never freed the room of deleted records

**Found by** the independent tester of storage (storage-4), and the tester who followed up the leads (leads-12d).

**How it showed.** A source that filled a whole segment was deleted. The segment stayed, and every write got a 503, after a restart too.

**Cause.** `Maintain` returned at its first error. A flush that could not fit was always due, and came before the merge that would have dropped the segment.

**Fix.** A step that fails holds up no other, and empty segments are dropped before any merge. The rebuild of an outdated segment waits for room, so that it does not fill the disk again and again.

**Cost.** On a full disk, several kinds of work may each be tried every 2 s.

**Test.** `store.TestAnEmptiedSegmentGoesThoughNoOtherWorkFits`.
