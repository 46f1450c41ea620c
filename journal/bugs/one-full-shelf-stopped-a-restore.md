# One shelf that could not write stopped a restore

**Found by** the independent tester of the fixes of shelves and backups (remedies-7).

**How it showed.** With three sound shelves of four, `restore` failed each time.

**Cause.** It picked one shelf for each segment, and tried no other.

**Fix.** It tries each usable shelf in turn.

**Cost.** A segment that is damaged in the backup is read once for each shelf before the restore fails.

**Test.** `shelver.TestAReadOnlyShelfStopsNoRestore`.
