# The map's save missed a record whose date had just been corrected

**Found by** the independent tester of recent fixes (recent-3).

**How it showed.** Another member's oldest record became its newest, a second before Save all. Five of eight files lacked it, and said complete.

**Cause.** That of [the same bug in `export`](export-missed-a-date-just-corrected.md), whose fix left the map out. The cursor came from the archives, and the first page was planned by an older manifest.

**Fix.** The cursor comes from the node's manifests, and is tried at once. An archive that cannot tell its changes since then gets its present place, and keeps the old gap.

**Cost.** One more request for a save of several pages.

**Test.** "a save follows the changes from the node's manifests, or from where an archive can tell them", in `page.test.js`.
