# The check of fail-over and shelves

**Status: a record** of the code of its time.

A tester who wrote none of the code tried [the register](register.md), [the second machine](second-machine.md) and [shelves](shelves.md) on real processes. The runs are of a4e07729 to 8fbf6a61. None is left out.

No acknowledged write was lost, no deleted record was returned, no read went back, no match was wrongly left out, and no coverage was false. Nine bugs were found, and two of them are open.

## Method

The [outside checker](last-check.md) shares no code with the nodes or with `tidebench`. It gained clients at mirrors, faults of shelves, and probes that time the first write and delete after a fault.
It also gained a rule that needs no acknowledgement: no version of a record may be read both before and after another.

| Runs | Members | Shelves | Faults |
| --- | --- | --- | --- |
| 7 | 2, 3, 4, 8, 40 | 3, in two runs | One at a time for 16 to 80 s, with 16 s of calm between. These give the times |
| 6 | 2, 3, 8, 40 | | At random, up to three at once. One run also lost 3% of the packets |
| 4 | 3, 4, 8 | 3 or 4 | The same, and of shelves. One had no mirrors |
| 1 | 3 | 5 | Of shelves, one at a time. Three were destroyed for good |

There were 505 faults: kills, clean stops, pauses, cuts of many shapes, and empty, old or destroyed disks. In 16, one machine took writes alone and then lost its disk or went back, before the other returned.
Writes had from one record to about 1.5 MB. Heads kept 200 records, so hand-overs and merges never stopped. Up to four alliances shared four cores with other work, which overloaded them at times.

## Cases and violations

| Promise | Cases | Violations |
| --- | --- | --- |
| No acknowledged write is lost: records read, and 404s | 3,272,570 | 0 |
| A failed write undoes no later one, at either machine | 126,341 | 0 |
| Writes apply in order of arrival | 366,616 | 0 |
| No deleted record is returned | 3,284,998 | 0 |
| No read goes back | 3,314,063 | 0 |
| The same, for versions that were never acknowledged | 12,380 | 0 |
| No version falls while a machine runs, nor a node's own at all | 1,068,931 | 0 |
| Nor a mirror's own over its restart | 104 | 2 (a) |
| True coverage | 244,728 | 0 |
| No false elimination, by `as_of` and by `after` | 1,023,375 | 0 |
| Counts are exact | 77,154 | 0 |
| The other machine takes writes within 5 s | 34 | 1 (b) |
| And deletes within 15 s | 34 | 1 (b) |
| A delete is answered within 16.3 s | 28,766 | 11 (c) |
| Each archive answers a write once the faults have ended | 144 | 6 (c) |
| A search has the archive, from 2 s after one machine's fault | 59,853 | 342 (d) |
| One machine's fault costs no other archive a search, or a write | 61,977 and 26,317 | 78 and 54 (e) |
| With no fault, searches are complete, and writes go on | 24,302 and 18,195 | 4 and 23 (e) |
| On time, while the recorder itself ran | 232,552 | 18 (e) |
| A machine is ready again unaided: after a bad disk, and at the end | 54 and 285 | 0 |
| With one shelf at fault, searches are complete and writes go on | 8,980 and 7,812 | 0 |
| An old or empty shelf catches up | 17 | 0 |
| A lost shelf is replaced: five went down to two | 3 | 0 |

Apart from (b), writes paused for at most 4.1 s, mostly for 3.0, and deletes for at most 13.5. In the first 2 s, 27 of 2,124 searches lacked the archive.

- (a) [Its whole folder had gone back](bugs/mirror-version-after-old-folder.md). Open.
- (b) Only TCP towards the node was dropped. The node took writes for 6 s more, and the mirror could not pass any on. The mirror's first came after 9.9 s, and its first delete after 17.8. [Open](bugs/no-relay-within-a-pair.md).
- (c) All before [the fix](bugs/delete-waited-for-later-searches.md). The last write was then an empty delete, and in later runs a bulk.
- (d) 236 are the judge's: the node was cut off and the mirror still had an old disk, so refusing was right. 16 are at a mirror that was cut from its node alone, and 26 are of (b). 50 were refused as overload. 14 timed out or were busy, on overloaded cores, and were not traced.
- (e) All in four runs on overloaded cores. The refusals that were read said so. They were not repeated on a quiet machine.

## Stories from reading the code

About 30 short scripts each tried the likeliest way to break one rule.

| Story | Outcome |
| --- | --- |
| A write is given up, or half sent, at a paused or cut machine. A later one goes to the other, which may then restart | Held |
| The mirror leads. It is then dropped, replaced or removed from the roster, or the node pledges `anything` | Held |
| The mirror writes a new word, and both machines stay down for 32 s | All 16 planners refused that word, and answered for another area |
| Writes go on alone until the witnesses are full, and that disk is destroyed | A clear refusal, and all 3,120 records were there |
| The mirror dies just after it stages a large write, and the node is destroyed | All four that were acknowledged were whole, and the other two absent |
| The mirror is away while four of eleven members go, and the node is destroyed | All 318 records were there |
| Everybody is killed and moved, and one node is destroyed | Nobody needed `vouch` |
| The disk of the node, the mirror or a witness is full. A clone starts beside either machine | Held. A full node does not hand over, so its archive takes only deletes |
| Shelves are lost while the mirror leads, and the node comes back empty | Held |
| The witnesses are reset while the mirror leads | Nothing is lost, but the node needs `vouch` |
| `backup` and `purge` at a node that is cut off, and `backup` at a mirror that leads | [Three bugs](bugs/backup-of-a-lagging-node.md), fixed |
| `vouch`, as a cut-off node's message advised, while its mirror had led | A deleted record came back. The advice was reworded |
| The mirror takes over with an older `shelves.toml` | It restored old addresses, and the archive was missing. Fixed, and tried again |
| `shelf retire` at a machine that then loses the lead | It printed success and did nothing. Fixed, and tried again |

**A wrong guess.** The order of writes across a change of the lead seemed the weakest point, and four stories went at it in vain. The project's own checker found a fault there that this one missed.
Six of the nine bugs were in the operator's commands, which still took the node for the only writer.

## Not checked

Loss of power with unsynced data, slow links, NAT, an upgrade from 0.3.0, a lying witness, S3, and shelves with more than a few thousand records. No command yet has another member host a mirror.
