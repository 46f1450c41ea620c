# A failed write undid a later one that had changed nothing

**Found by** the independent testers of pairs and of clients' records, and a review of the design (pairs-2, 3 and 4, record-1 and 4, review-1, suspects-12).

**How it showed.** A write got a 503, or its client gave up. A later import of the record as it was, or a delete that found nothing, was acknowledged. The first write then took effect, and could publish a hidden record.

**Cause.** Three places took "no entry" for "no write". A plan read past the leader's pending entries. A machine learnt of the other's writes only from entries. A new process took its empty memory for proof that no later write had come.

**Fix.** A plan or a listing waits for the whole log, and fails if the epoch has changed by its acknowledgement. A machine that wins an epoch refuses every request that arrived before another process last asked one of the promising witnesses for a lease. An order refuses what arrived before it began.

**Cost.** A plan waits for one round. A write that spans a take-over gets a 503, whatever its ids. Each machine guards only itself, so both need the fix.

**Test.** `node.TestAPlanSeesTheWritesThatFailedAndAreStillPending`, `sim.TestAHeldWriteCannotUndoOneThatChangedNothing` and `writeorder.TestAnOrderRefusesWhatArrivedBeforeItBegan`.

**What failed.** The first version counted leases at every win. A mirror that only follows has one too, so a plain restart of the node would have refused the writes that waited for it. A win now counts them only if the log is from an epoch that this folder did not win.
