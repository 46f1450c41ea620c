# Failed hand-overs piled up on the sound shelf

**Found by** the independent tester of failing shelves (racks-7).

**How it showed.** In the day after a restore, with one of two shelves full, each retry left a segment on the other: 13 in two minutes.

**Cause.** A hand-over looked for the second copy's room only after it had written the first, and no file is dropped in that day.

**Fix.** It looks for the room of all copies first. Dropping the files of failed jobs would be wrong, since they can equal the former data's.

**Cost.** The room of every copy is judged by the records' size on the head, as only the first one's was.

**What stays open.** A shelf that has room and fails its writes still leaves a file on the other at each retry, and so does a merge beside a full one (drafts-4). That lasts until the day ends, or a purge.
Keeping only the files that a process first saw on the shelves would cure it. It was not built, since a mirror that had run since before the restore would then drop the former data's.

**Test.** `shelver.TestAHandOverThatOneShelfHasNoRoomForLeavesNothingOnTheOther`, and `shelver.TestKnownFailedHandOversThatPileUpAfterARestore`, which is expected to fail.
