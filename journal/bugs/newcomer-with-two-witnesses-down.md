# A newcomer that did not start got searches refused, if two of its witnesses were down

**Found by** the developers (K168).

**How it showed.** From 25 s after its admission, every search lacked it.

**Cause.** A witness listed a newcomer as empty only after a merge from four others, in case its own disk had gone back. Only three others ran.

**Fix.** A process that passed its check under a roster without the newcomer has run since before any write of that, and can have forgotten none. If its merge gets too few answers, it lists the newcomer anyway.

**Cost.** None. A witness that has restarted since the admission, or that may be a clone, still needs the merge.

**What we did not do.** Drawing the witnesses from running members would change the first draw, which every release must make alike.

**Test.** `sim.TestNoOperatorIsCalledForWhatTheNodesCanSettle`. `sim.TestKnownWaitsOfWitnesses` has the restart, and is expected to fail.
