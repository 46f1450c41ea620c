# An accepted loss waited at the mirror

**Found by** the independent tester of the fixes of shelves and backups (remedies-4).

**How it showed.** `shelf accept-loss` in a following mirror's folder succeeded and did nothing. At a later fault, the mirror gave up segments that a restore had brought back.

**Cause.** Only a leader removed a request.

**Fix.** At a mirror, the command waits for the log to show the loss. Otherwise it withdraws the request, and fails. A machine that does not lead removes a request once each of its segments is back or given up.

**Cost.** At a mirror the command takes up to 15 s. It must be run again if the first salvage takes longer.

**Test.** `remedies.TestALossBesideAMirror`.
