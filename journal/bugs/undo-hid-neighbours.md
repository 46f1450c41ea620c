# An undo hides the neighbours of a hidden row (open)

**Found by** the independent tester of the fixes to undos and forwards (logs-2).

**How it showed.** Ten public gulls with no id came back hidden, beside hidden plovers of the same days.

**Cause.** Any hidden record of that time that differs in one value passes for the edited row.

**Left to try.** Compare only with records that the sync added, which the saved copy does not name. [The fix that caused it](undo-published-an-edited-row.md) stays, since it closed a leak.

**Test.** `sourcetest.TestKnownUndoThatHidesTheNeighbourOfAHiddenRow`.
