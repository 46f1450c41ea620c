# A restore that just fitted left a node that could not start

**Found by** the independent tester of hosts (hosts-12).

**How it showed.** With under 30 KB free afterwards the start failed. With 300 KB it refused deletes.

**Cause.** The reserve went aside with the former data.

**Fix.** `restore` moves it into the restored data.

**Cost.** None. A folder whose data was wiped has no reserve to move.

**Test.** `TestRestoreMayBeKilledAtAnyStep` in `cmd/tidewater`.
