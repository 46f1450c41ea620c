# A boat's own delete passes for the shore's (open)

**Found by** the independent tester of the fixes to undos and forwards (logs-4).

**How it showed.** A boat imported the shore's export, deleted a record, forwarded and undid that. `forward` refused the record.

**Cause.** The note of origins does not say who deleted a record.

**Left to try.** Forget the origin when the boat's delete removes the record on shore. The note stays, since without it deleted records return unannounced.

**Test.** `sourcetest.TestKnownBoatsOwnDeleteThatPassesForTheShores`.
