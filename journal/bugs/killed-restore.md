# A killed `restore` left a copy of the records, or no data

**Found by** the independent tester of the operator's tools (operator-6). Killing it at every step showed the second part.

**How it showed.** `purge` reported a clean folder beside `data-restoring-N`, which held the deleted record. A kill between the two renames left no `data`, and `accept-loss` then went on from nothing.

**Cause.** Nothing knew of an earlier attempt, and `purge` looked for one name only.

**Fix.** The copy is renamed once it is whole. If `data` is absent beside such a copy, whatever next claims the folder puts it in place. A restore removes earlier attempts, and its own if it fails.
`purge` names such copies too.

**Cost.** None.

**Test.** `TestRestoreMayBeKilledAtAnyStep`, `TestATakedownLeavesNoTraceInAnyMembersFiles`.
