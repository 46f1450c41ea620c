# A write's 503 took over 5 s

**Found by** two independent testers who recorded clients' requests under load and faults.

**How it showed.** Six writes took 5.3 to 5.6 s, beside cuts or lost witnesses, and some of those got a 503. Two others got their 503 after 8.6 and 8.7 s; the one that was traced was a `PATCH` with a stale `If-Match`. The manual gives 3 s for witnesses and 5 s for a mirror. Nothing was lost.

**Causes.** `Node.Write` waited up to 3 s before the store, and started the 3 s again after it. In the test that took 5.1 s.

A delete that failed may yet have happened, so it waited for the echoes and listings that had its record: up to 9 s for a client that had vanished.
A `PATCH` that is to be refused runs as a delete whose condition cannot hold. So it waited too, and cut off slow replies although it had removed nothing. On real processes both took 9.1 s.

**Fix.** The two waits share the 3 s. Time in the store does not count, or a small write behind a load would be refused with all its witnesses up.

A failed delete deals with those replies after its 503, which promises nothing. Whatever acknowledges it later still waits: a second attempt for itself, and an empty `/delete` for the first. A failed `PATCH` leaves replies alone.

**Cost.** A write whose witnesses come back in the last moment of its 3 s gets a 503, where it had 3 s more.

**What the limit leaves out.** Each of these has its own bound in the manual, and comes on top: the hold in an overload, the turn behind an earlier write to the same record,
and, for a write that succeeds, the end of a mirror's read lease. The last would explain the acknowledged writes among the six, which we did not trace.

**Tests.** `node.TestTheWaitsBeforeAndAfterTheStoreShareOneLimit`, `node.TestTimeInTheStoreIsNoWaitForTheWitnesses`, `api.TestAFailedPatchCutsOffNoReply`,
and `TestA503DoesNotWaitForAClientOnAnotherMachine` in `cmd/tidewater`.
