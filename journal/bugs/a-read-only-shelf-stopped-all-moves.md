# One read-only shelf stopped all moves

**Found by** the independent tester of disks (disks-12).

**How it showed.** The head kept 10,750 records in place of 1,000, and a segment kept one copy though two sound shelves had room.

**Cause.** The shelf that took nothing stayed the emptiest, so each retry chose it.

**Fix.** A shelf that has failed at a job is a last resort for a minute.

**Cost.** One failed job a minute.

**Test.** `shelver.TestAReadOnlyShelfStopsNoHandOverOrRepair`.
