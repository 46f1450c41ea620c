# `purge` left files that nothing named

**Found by** the independent tester of storage (storage-8), and the independent tester of the operator's tools (operator-10).

**How it showed.** It reported success, and the deleted record was whole in the segment of a bulk that had failed, or in the files of a copy from a mirror that had been cut short.

**Cause.** It removed the files on two lists: those set aside as damaged, and those that it had failed to remove.

**Fix.** It removes every file in `data/store` that the store does not use, unless that was begun after the purge. The list of leftovers is gone.

**Cost.** An operator's own file in `data/store` is removed too.

**Test.** `store.TestAPurgeRemovesWhatNothingNames`, `store.TestAPurgeMayBeCutShortAtAnyStep`.
