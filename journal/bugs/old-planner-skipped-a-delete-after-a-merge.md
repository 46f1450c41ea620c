# A planner of 0.4.0 skipped a delete after a merge

**Found by** the independent tester of the fixes to purges and cursors (merges-2).

**How it showed.** A reader asked a member of 0.4.0 for the first page after a merge, and kept a deleted record of the renumbered member.

**Cause.** 0.4.0 asks that member from its start, where an upgraded archive names no deletes.

**Fix.** An archive that may have been renumbered, or its mirror, takes the start from such a planner for a reader who may have records. It knows the planner by the offers in its greeting, so the protocol is unchanged.

**Cost.** At a member of 0.4.0, `cursor=start` names such an archive's earlier deletes, as it did in that release. Those include ids of once public records that are now hidden. It gets a 410 instead if the archive's horizon has moved. Upgraded members are not affected.

**Test.** `answer.TestTheStartOfAPlannerThatMisplacesReadersHidesNoDelete`.
