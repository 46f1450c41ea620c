# An archive whose backlog was over its room could neither delete nor drop its mirror

**Found by** the independent tester of the fixes to witnesses (standins-1). [The budget for backlogs](backlogs-had-no-budget.md) caused it, and no release had it.

**How it showed.** Seven archives lacked their mirrors, and filled their witnesses one after another. The first then got a 503 for every delete. With its mirror dropped, it never finished starting.

**Cause.** An archive's room was what the others left. Their least shares, backlogs from 0.4.0 or a lower memory target could put that far below what it already held. Its witnesses then dropped every entry, even the one that would end the backlog.

**Fix.** A ward keeps the room that it has filled, and the 16 MiB for deletes and setups count from there. What it takes of those does not add to its room, so a leader that ignores the room stays bounded.

**Cost.** A witness that restarts counts all that it holds as granted, so each restart can allow a ward 16 MiB more, within the archive's own limit.

**What we left.** A witness that does not hold a backlog yet still takes none beyond its room.

**Test.** `sim.TestAnArchiveWhoseBacklogIsOverItsShareDeletesAndDropsItsMirror`, `register.TestAWardKeepsTheRoomThatItHasFilledButNotItsOverrun`.
