# A snapshot passed after a reset of witnesses, or after new stewards had dropped steps

**Found by** a review of the known wrong answers. Both were listed as runs that no node can tell apart. That shows only that a node cannot be both right and available.

**Cause.** The check asks the witnesses that the roster and the disk name. After a reset those are new, and after dropped steps they may be ones that the node had left. Either way their silence proves nothing.
Only a new or copied folder waited, and only after a change of stewards. An empty folder passed after a reset, too.

**Fix.** A folder must show that a process which had passed its check knew of the step, or the node waits for `vouch`. The plain form of that rule asks for an operator at every node in a takeover. Three kinds of evidence spare most:

| Evidence | Spares |
| --- | --- |
| A running node notes the step as soon as it has it, and no longer only once that is settled | A restart soon after a step. It also ends [pledging `anything` for good](restart-amid-a-reset.md) after one |
| A node that stops cleanly looks at `roster.pem` | A takeover in which the file is copied in before the restart, whatever was dropped and whoever is off |
| The folder stopped cleanly, every member has said what it holds, and none knows of a dropped removal, or of a dropped reset beside a dropped admission | A takeover in which the file is copied in after the stop |

The third rests on this. After a clean stop, a later write takes a later start. The old witnesses know of that start, unless an operator vouched for it. If one did, the write's witnesses were members, and are asked, unless the dropped steps left the node none of today's members.
Members tell each other of such steps by a reserved key in the list of dropped admissions, which a released member stores and passes on unread.

**The third was wrong, and [is gone](old-disks-that-nobody-could-check.md).** A node is stopped and snapshotted. It is started by `vouch` under a roster that has removed all the others, and that none of them ever stores under this release. It writes, and goes back to the snapshot.
It has then been a lone node, whose snapshot nobody can see, and it passes in the same way with no change of stewards at all.

**Considered, and left out.**

- Asking the witnesses from before a reset. It proves the disk current only if a read quorum of them run, and a reset is for when they do not. A steward who removes the dead ones instead needs no `vouch` while three of six remain.
- A flag in the step, by which the steward says that nothing was dropped. With a leaked key the steward cannot know.
- The time since the stop. A whole other life fits in seconds, and a snapshot can take the clock back.
- Taking a mark with no `Place` for a clean stop. A process that never passed clears that too, so one more restart would have laundered the snapshot of a running node.

**Cost.** `vouch` at a node that was not answering at its reset. Before, that node pledged `anything` until it had a new key, which was dearer. In the simulation 14 of the first 240 seeds need it.
`vouch` after a change of stewards at a node that had crashed, or was stopped while some member stays off. A folder of a release before 0.3.0 needs it once if its alliance has ever changed stewards.

**Test.** The stories `snapshot-across-a-reset` and `snapshot-across-new-stewards`. The simulation's judge no longer excuses a loss across a reset.
