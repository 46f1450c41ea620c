# A slow page was cut off if its archive had a mirror and a record was corrected

**Found by** the independent tester of the fixes to HTTP and search (answers-1). It came with [the lease of a slow reply](record-sent-after-delete.md), and was in no release.

**How it showed.** With no fault and no delete, 12 of 12 pages that were read at 5 Mbit/s were cut off when 3 of their 1,000 records were replaced.

**Cause.** The ask whether a changed record had been deleted went to the node or to its mirror, like any other. A mirror cannot know, and answers with no hits, which ended the lease.

**Fix.** The planner sends that ask to the node alone.

**Cost.** While the node is down, such a page waits for it for up to 30 s.

**Test.** `node.TestAMirrorIsNotAskedWhetherARecordWasDeleted`.
