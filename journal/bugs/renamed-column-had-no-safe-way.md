# The advice for a renamed column published or doubled records

**Found by** the independent tester of chains of clients (chains-3, chains-15).

**How it showed.** A followed source was told to delete itself, which lost its records' own values. A table with no ids was told to append, which doubled it.

**Cause.** A lost and a gained column meant another table, and a sync could not confirm a new layout.

**Fix.** A column whose values another has is renamed, and no difference. `--new-layout` and `new_layout` confirm the rest.

**Cost.** One flag and one setting.

**Test.** `sourcetest.TestARenamedColumnKeepsItsRecords` and `TestOrdinaryChangesOfATableAreLoaded`.
