# Old disks passed for current where nobody could check them

**Found by** earlier reviews, which left them since each cure needs an operator. The independent tester of suspected bugs found the last row (suspects-8).

**Cause.** Where a snapshot and the current disk looked alike, the node assumed the better. It now waits for `vouch`, or refuses the file.

| What passed | Fix |
| --- | --- |
| A roster file that dropped a removal or a reset, with no new change of stewards. The former witnesses counted again, and could hide a write | The node merges the step back in from `roster` or `roster-held`, and refuses the file if it cannot |
| A snapshot of a node that had written under a roster which nobody else stored, after new stewards. All members together stood in for its note of the step | They no longer do |
| A lone node's copy from before 0.3.0, if it had dropped its files' times | Such a folder always counts as a copy. The guess from times is deleted |
| Its snapshot, with a newer roster copied in. The removals in that counted as seen | Only a note shows a removal to have been seen |
| Any disk under a new charter. The node also wrote while its old witnesses vouched for its last manifest, so the old alliance's answers were complete without those writes | A node that had witnesses waits. A note keeps that across restarts |

**Cost.** `vouch` at each node after a new charter; at one that was stopped before it was given new stewards' file; and once at a lone node that is upgraded from before 0.3.0.

**Considered, and left out.** Withdrawing the old pledge before a move. The node has no link to its old witnesses by then, and they may be gone.

**What it missed.** [A move with an emptied `data`](new-charter-with-emptied-data.md). It also [revived removals at an upgrade](upgrade-revived-a-removal.md).

**Test.** `roster.TestOnlyNewStewardsDropAStepThatPartsWitnesses`, the story `snapshot-across-new-stewards`, and in `witness`: `TestACopyFromAnEarlierReleaseShows`, `TestAFolderThatCountedNoRemovalsHasSeenNone` and `TestANewCharterKeepsKeysAndRecords`.
