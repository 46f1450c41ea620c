# An undo hid the neighbours of a hidden row

**Found by** the independent tester of the fixes to undos and forwards (logs-2).

**How it showed.** Ten public gulls with no id came back hidden, beside hidden plovers of the same days.

**Cause.** [Any hidden record](undo-published-an-edited-row.md) of that time that differed in one value passed for the edited row.

**Fix.** Two rows of one file are no edits of each other. A sync notes, in the state folder, which hidden records stood in the last file with those that it deletes. An undo passes over these pairs.
Passing over every record that is older than the sync would leak: a run that was cut short may have added the edited row.

**Cost.** A sync that deletes rows with no id lists its source's hidden records.

**Limit.** Without that note the neighbour is still hidden: on another machine, after 30 days, or if the other row was hidden after the sync.

**Test.** `sourcetest.TestAnUndoHidesNoNeighbourOfAHiddenRow` and `TestAnUndoPublishesNoRowWhoseHidingTookTwoSyncs`.
