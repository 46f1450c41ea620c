# Lost buffers, damaged segments and repairs

**Status: current.**

Five faults of the store had one cause: a step that destroys something (removing a log, replacing a folder, dropping a segment, labelling a
backup) trusted its caller's word. Each step now checks its own evidence. Each forced test named here fails at a09e045.

## The lost buffer

A second `freeze` overwrote `Store.frozen`, so the flush recorded "segments hold everything up to N" with one buffer in no segment, and removed the logs.
The first fix was a guard in `freeze`. That left the same loss one slip away, so the state that could disagree is gone: a buffer carries its own range of
batches in the snapshot, a flush takes the oldest and refuses a gap, and a log goes only when its last batch is covered. Freezing twice is now harmless
(`TestFreezingTwiceLosesNothing` does it with the guard bypassed). Any flush or merge must also leave the count of records as it was.

We did not store ranges of batches in the catalogue. The code that would write them is the code that they would check, and merges take segments by size,
so their ranges interleave. A gap in the logs was already damage.

The first test ran eight writers for 30 s and hoped. The window is between two loads of one pointer, with no I/O in it for a hook to hold,
so the test now makes the racing writer's calls itself, in milliseconds. The stress tests cover the unforced case. In 20 s on 4 shared cores they judged
25,000 batches, 1,000 crash images and 1,300 copies; in 90 s under the race detector, 13,000, 1,800 and 2,000. They found nothing new.

## A damaged segment

| design | outcome |
| --- | --- |
| Leave it out of merges | Built first (67efac4). Not enough: every write looks its id up in every segment, so a bad page of the id table fails writes for good |
| Let such a write go on, and shadow the old record | Rejected. A mirror's sound copy of the segment would then hold the id twice |
| Correct one bit from the page's CRC | Rejected. Disks lose sectors, not bits |
| Parity | Kept, and added last. Writing anew from rows left one damaged page of rows fatal, and in a segment of a few records that page also holds the ids, so every write failed. The XOR of 256 strips of 16 KiB costs 0.4% of a large segment, and up to 16 KiB for a small one. Readers restore the page as they meet it, so nothing fails while the segment waits to be written anew |
| Spare checksums and a spare footer | Kept. The parity alone [left those unguarded](bugs/damage-beside-the-records.md), and trusting it in their place [let zeros pass](bugs/zeroed-pages-passed-for-sound.md) |
| A spare file beside each file | Kept. Copies within a file [fall to one long run](bugs/segment-lost-whole.md), and stored files would have to be rewritten to get them. It also guards [the log and the catalogue](bugs/bad-page-in-log-or-catalogue.md) |
| Write the segment anew from its rows | Kept. It is the merge that a new tokenizer needed, with every derived section taken as missing |

The same merge lets `accept-loss` drop only the rows that cannot be read. With one bit flipped at three places among the rows of a segment of 30,000 short records,
those were 256, 209 and 151, where the whole segment used to go.

Wrong guess: that damage would mostly be met by merges. With real processes, the scan of footprints at a start met all three first, and the node stayed `recovering`.
So a start now tries the repair that loses nothing before it gives up. Damaged rows still stop a start whose scan reads them.

## Which side of a mirror is newer

A damaged side reported write 0, so any sound copy from the same session passed for as new. It now reports how far its catalogue and the readable frames of
its logs reach, looking past the damage. The hard case is a sound side that lacks only the last commit. After a crash that is normal, and refusing would turn
a crash and one bad bit into an outage. After a rollback it is a loss, and the two disks look the same. The node's mark tells them apart. Without a mark the repair [is refused](bugs/repair-without-a-mark.md).

We considered mending file by file, taking only the damaged file from the older side. It would save an operator's step after two faults at once, but file numbers are
unique only within a session, so a file of the right name may be another file. It was not built.

## Backups

- **A state that never existed.** One reading of a log could join a refused frame to the frames written after its removal. Two readings, cut where they differ, cannot:
  what was durable before the first is in both. Logs are read newest first, since an older one is final once a newer one has a frame.
- **False damage.** Twenty attempts were all that a busy writer was allowed to spoil. A removed file never comes back, so a failure now counts as damage only when the same one repeats.
  Only the forced test shows this. With 12 writers on a real node, none of 393 backups failed before the change, and none of 333 after it.
- **A stale mirror** cannot know that it is stale. A lock or a timestamp would survive a pause, a copy of the folder or a wrong clock. So the node says in each ping that the
  mirror is in step, the mirror then rewrites a small file, and `backup` waits to see it change. That costs about a second.

## Merges by bytes and terms

A segment's size in the policy is its greatest share of three limits (records, bytes, terms), counted in records. The sum of the greatest shares is at least
the greatest sum, so the one existing cap enforces all three, and the tiers need no second rule. With short records the count is the greatest, and nothing changes.
