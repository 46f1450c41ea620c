# Extents tell of a record that was just hidden

**Found by** reading (K143). **It is open** for the first seconds, and on shelves.

**How it showed.** After a hiding, a reader with no token saw the record's place, time and names of properties. On a disk with too little room to rewrite its segment, that did not end.

**Cause.** Only a rewrite narrowed a segment's outline, and it needs room for one and a half times the segment. A hiding also woke no maintenance, which looks every 5 s.

**Fix.** A hiding wakes it. It first outlines the segment's live records in memory, which needs no room and no place among the merges. The rewrite follows when it can.

Single runs on busy cores, with three members and 200,000 records:

| | Acknowledged after | Another member is rid of it after | With too little room |
| --- | --- | --- | --- |
| Before | 0.01 s | 4.5 s | Not within 40 s |
| Now | 0.01 s | 1.6 s | 4.9 s, before the waking was added |
| Outlined within the write | 0.37 s | 0.5 s | Not run |

**What failed.** The last row was built and dropped. Both members still told of the record just after the acknowledgement, since the manifest has yet to be built and spread. A member that is cut off keeps the old one, so a write that waited for all could not end. It also holds up every write while a segment is parsed.

**Cost.** Such a segment is parsed once more. Hidings within 5 s no longer always share a rewrite.

**What remains.** A restart before the rewrite shows the stored outline until the segment has been read again. Shelves narrow only by rewriting, so they need room. So do the filters of words, though far less.

**Tests.** `manifest.TestAHiddenRecordLeavesTheManifestThoughItsSegmentCannotBeRewritten`, `store.TestAHidingAsksForMaintenance` and `store.TestANarrowedOutlineCoversARecordWhoseEmbargoEndsLater`. `store.TestKnownOutlineThatTellsOfARecordJustHidden` is expected to fail.
