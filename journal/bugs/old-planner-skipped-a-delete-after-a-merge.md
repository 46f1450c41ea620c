# A planner of 0.4.0 skipped a delete after a merge

**Found by** the independent tester of the fixes to purges and cursors (merges-2).

**How it showed.** A reader asked a member of 0.4.0 for the first page after a merge, and kept a deleted record of the renumbered member.

**Cause.** 0.4.0 asks that member from its start, where an upgraded archive names no deletes.

**Fix.** An archive that a fork has contested, or whose earlier admission was dropped, takes the start from such a planner for [an unknown place](now-was-taken-for-the-start.md). So does [its mirror](later-mirror-skipped-a-delete.md). It knows the planner by the offers in its greeting, so the protocol is unchanged.

**What failed.** At first this held for every newcomer once the stewards had changed, and named hidden records too. The independent tester of recent fixes (recent-1) got such ids by `cursor=start` after one plain `set-stewards`, and a 410 after a purge.

**Cost.** At a member of 0.4.0, `cursor=start` names such an archive's earlier deletes, as it did in that release. It gets a 410 instead if one is of a hidden record, or if the archive's horizon has moved. Upgraded members are not affected.

**Not chosen.** Refusing that start as `unsupported`. The archive would be missing there until the upgrade, even if it had never deleted a record.

**Tests.** `answer.TestTheStartOfAPlannerThatMisplacesReadersHidesNoDelete`, `core.TestOnlyAMemberWhoseIDMayHaveChangedIsMisplaced`.
