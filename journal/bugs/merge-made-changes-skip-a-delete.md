# After a merge, `/changes` skipped a delete for good

**Found by** the independent tester of larger alliances.

**How it showed.** Each side of a fork admitted a member: x and y. A reader got x's records, one was deleted, and the sides merged. The 410 named y, which never had a record. After a complete last page the reader still had the deleted record.

**Cause.** A cursor's places go by member ID, and the merge gave x's to y. So x was read from its start, which names no deletes. 0.4.0 named them there, and so hid the mistake. New stewards that drop an admission also give an ID again.

**Fix.** A cursor carries the roster's `Numbering`, a hash of the keys in order of ID, in a place that 0.4.0 passes over. `Since.Under` moves each place to its member's present ID, if the roster shows what the numbering meant. If it does not, no member but a founder is read as from the start, and a removal of one that had no place is a 410. An archive already refused any other place that it had not made.

**Cost.** About 30 characters. A cursor of 0.4.0, or one that has been at a node which lacked an admission, has an unknown numbering from then on, unless it has only founders. Its reader is then told a newcomer's earlier deletes too, of records that it could have seen.

**Removals.** Under an unknown numbering, an empty place at a removed member's ID proves nothing if a fork has contested that member. So its removal is told unless its place is a mark, made from its name, which says that it has been told. A cursor of 0.4.0 gets one such 410 even if it never had a record.

**Dropped admissions.** No roster has such an archive's name, so a 410 cannot name it. The cursor [is refused](a-drop-refused-sound-cursors.md).

**Not chosen.** A 410 for every member but the founders would stop each `watch`, and have it read most of a large alliance again. A refusal by every node that lacks an admission would stop readers at each one.

**Tests.** `sim.TestACursorOfChangesOutlastsAMerge`, `sim.TestACursorOfAnUnknownNumberingIsToldOfARemovalAfterAFork`, `sim.TestACursorThatHasPassedADroppedAdmissionIsRefused`, `api.TestACursorThatMayHavePassedADroppedMemberIsRefused`, `roster.TestARosterRenumbersOnlyWhatItKnows`.
