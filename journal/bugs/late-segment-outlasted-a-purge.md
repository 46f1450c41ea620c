# A draft that became a segment during a purge outlasted it

**Found by** the independent tester of failing shelves (racks-6).

**How it showed.** One sync on a shelf took 50 s, and the node restarted meanwhile. `purge` waited for that draft, and exited with 0 once it was a segment with deleted records.

**Cause.** The purge listed a shelf's files once, before it waited for the drafts.

**Fix.** It lists them until a survey shows no draft. It costs nothing.

**Test.** `shelver.TestADraftThatGetsItsNameDuringAPurgeDoesNotOutlastIt`.
