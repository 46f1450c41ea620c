# A restarted purge erased a delete that was not forwarded

**Found by** the independent tester of backups and remedies (vaults-4).

**How it showed.** A boat took a delete during a purge, and was killed. The shore served that record for good.

**Cause.** The command checked once that all deletes were forwarded, but the store forgot every delete up to the moment at which the purge began, or began again.

**Fix.** At a node that forwards, the request names the last write before the check, and the horizon goes no further. A list of ids that spans the horizon is cut there.

**Cost.** Such a request needs one free block.

**Test.** `store.TestARestartedPurgeForgetsJustTheChangesThatItWasAskedTo`.
