# A delete waited for ever for a mirror's later searches

**Found by** the [check of fail-over and shelves](../check-of-fail-over-and-shelves.md).

**How it showed.** While a paired mirror answered searches, `/delete` with no records got no reply. A delete of a record that was written again took over 20 s. A node that was told to stop still waited for those requests nine minutes later.

**Cause.** The leader asks the other machine repeatedly how long its searches hold the records, and took the latest reply. That also counts searches which began after the delete.

**Fix.** It keeps the least estimate of each process, as it did for its own searches. It costs nothing.

**Test.** `register.TestLaterSearchesAtTheOtherMachineDoNotHoldADeleteForEver`.
