# Two messages about repairs said too much

**Found by** the independent tester of the fixes to storage. No release had them.

**How it showed.** A node logged "mended a file, and lost nothing" when the log's spare had lacked its last page. It then rightly stayed `recovering`.
A restore onto a linked `data` moved the operator's own files there into `data-until-*`, and advised removing that.

**Cause.** Mending cannot know what a lagging spare lacks; only the check of the disk does. A restore moves every plain file, since one of the node's that stayed would outlive its data.

**Fix.** The first claims only the mending. The second says to take out one's own files first.

**Cost.** None. The files are still moved.

**Test.** None: only wording changed.
