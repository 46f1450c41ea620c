# A cursor that outlived one drop missed the next

**Found by** the independent tester of members' numbers (ids-2).

**How it showed.** A follower rightly went on after the drop of an empty member. Later another was dropped, and a newcomer got its ID. The copy kept the dropped member's record.

**Cause.** The dropped keys showed what the cursor's IDs meant, but its next page had no numbering all the same.

**Fix.** `Roster.Renumber` takes those keys, so the cursor is placed as after a merge.

**Test.** `planner.TestACursorThatHasOutlivedOneDropIsRefusedAfterTheNext`.
