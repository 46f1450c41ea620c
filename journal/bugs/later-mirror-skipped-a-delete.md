# A later mirror skipped a delete for a planner of 0.4.0

**Found by** the independent tester of members' numbers (ids-1). The narrowing of [an earlier fix](old-planner-skipped-a-delete-after-a-merge.md) caused it.

**How it showed.** A dropped member came back under another ID, deleted a record and got a mirror. With its node down, a follower at a member of 0.4.0 kept the record.

**Cause.** The mirror took that planner's start at its word unless it knew of the drop, and a later mirror never does.

**Fix.** Once the stewards have changed, any newcomer's mirror takes that start for an unknown place. If that would give a 410, it leaves the page to its node, which knows of drops.

**Cost.** At a member of 0.4.0, `cursor=start` can then name that archive's earlier deletes. If it has hidden a record or its horizon has moved, it is missing from such a start while its node is down. A hiding beyond the first page of deletes can still give the 410.

**Not chosen.** Sending the keys to mirrors, which changes the protocol.

**Tests.** `core.TestOnlyAMemberWhoseIDMayHaveChangedIsMisplaced`, `answer.TestTheStartOfAPlannerThatMisplacesReadersHidesNoDelete`.
