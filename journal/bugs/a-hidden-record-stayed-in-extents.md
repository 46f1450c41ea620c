# A hidden record stayed in extents and lists of properties

**Found by** the independent tester of hidden records (guards-6). With shelves it was known (K143).

**How it showed.** A record was edited and then hidden. Others saw its place, its time and the names of its properties until a purge.

**Cause.** A hiding marked only the segment of the live version, and none in an archive with shelves. Merges handed on a census that covered deleted docs.

**Fix.** A hiding marks each segment with any version of the id. A merge takes a new census of an input that has lost docs. Shelves rewrite every segment with deletions, and the leader then logs their outline. The catalogue says whether that is due.

**Cost.** Such merges parse their inputs' records. On shelves, one hiding can cost as much as a purge. Hidings that come meanwhile share the next pass. Others can still tell of the record until the rewrite ends.

**Test.** `store.TestNoEarlierVersionOfAHiddenRecordStaysInTheOutline` and `shelver.TestAHiddenRecordLeavesTheOutlineOfAnArchiveWithShelves`.
