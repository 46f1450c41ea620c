# The judge of linearizability left out whole records

**Found by** the review of changed fault tests (K226).

**How it showed.** One failed write, beside an unpaired mirror or an old disk, took its record out of the check for the whole run. Any later wrong read of it passed.

**Cause.** The excuse for [a failed write that shows and is gone](failed-write-seen-and-gone.md) was wider than that bug.

**Fix.** In two steps. Commit 01949eb8 asked for a disk that went back to before the write. Now only the record's reads between the write and that moment are left out, and all its other calls are judged.

**What remains.** Those reads, since that bug is open. A record with a failed write to release 0.3.0 beside a mirror is left out whole, since that release can take it back at any time.

**Cost.** None.

**Test.** `judge.TestEachCheckCatchesItsPlantedFault`, in "one that goes after that disk came".
