# A boat's own delete passed for the shore's

**Found by** the independent tester of the fixes to undos and forwards (logs-4).

**How it showed.** A boat imported the shore's export, deleted a record, forwarded and undid that. `forward` refused the record.

**Cause.** The note of origins did not say who deleted a record.

**Fix.** Before it sends deletes, `forward` asks which of those records the shore still has from this boat. It notes the ones that it then removes, and cancels that when it sends one again. Forgetting the origin would not do, since the next import of the export notes it anew.

**Cost.** One more request for each request of deletes, only on a boat that has imported an export.

**Limit.** If the reply to the delete is lost, the record is refused as before. If the shore makes and deletes a record of that id in between, the boat's copy is sent.

**Test.** `sourcetest.TestABoatsOwnDeleteDoesNotPassForTheShores`.
