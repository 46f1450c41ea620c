# What changed, and forwarding it

**Status: current.**

**Problem.** A trial by a model in the role of a new user found no way to ask what had changed: `datetime` misses late reports, and deletes left no trace. And one boat that had joined refused every search while it was at sea.
Segments already had each doc's write sequence, and the store its [lists of the gone](store-log.md). Nothing read either.

## Paging

| Option | Verdict |
| --- | --- |
| In order of sequence, as [specified](segment-format.md) | Not built. The index has no such order, so it needs a collector of its own, at shelves too, and one bulk still needs a second order within it |
| **Fixed windows** | Built. The first page fixes an end. Docs outside the window count as deleted, as hidden ones do, so the usual search pages it, newest first, on shelves too. A search pays one test of a nil pointer |

Matches and the gone are paged side by side. One after the other, a million replaced records would give 500 empty pages. The gone are sorted by id within a write, since a leader and its mirror may list them differently.

A lapse needs no list of clocks in the catalogue. A place holds the latest lapsed embargo among the records that its reader sees. That is exact, is zero in most archives, and tells nothing of hidden writes, as the clock would.

**The planner** asks for a share of two pages, and an archive with more sends only a number. A second round then fetches exactly what fits. Sending whole pages would move a million records for 1,000 busy archives.
While there is a backlog, 16 archives are asked first. The first design stayed with an archive until its window ended, so one large newcomer held up every alert. Now up to four windows stay open while the cursor goes round.

## Proof of no change

A head has a 40-bit hash of the process that made its last write, the **maker**. A cursor has 16 bits of each, and the rest as far as there is room: with 32 bits, one of 1,000 archives would pass the 8 KB that proxies allow.

- **Wrong guess:** that a live beat proves its sequence the last. `sim.TestFollowing` refuted it at its 8th seed. After a loss of power a pair's acknowledged write is pending again, and the new leader signs before showing it. Searches are safe, since the summary covers it. Such a version now has no maker.
- **Wrong cure:** no maker while *any* entry is pending. 100 spaced writes then made 143 versions, not 112. Only entries of other processes count now, and it is 112 again.
- A mirror that is not paired can lack a write that its node has shown. It took that for a loss, and gave a 410 (seeds 95 and 155). A mirror that is behind a place is now `recovering`.
- Witnesses need not hear of a delete, so their word proves nothing here, and a silent archive is missing unless [its manifest reaches back](changes-that-concern.md).

A purge raised the horizon to its own sequence, which would have ended even a cursor that had seen every delete. It now stops at the last of the gone.

A search takes a wrong token for none. Here that lost data: after a change of the boat's token, `forward` skipped hidden records, and deleted on shore those that became hidden. It is now a 401.

A cursor also [names its reader](bugs/cursor-served-another-reader.md), and records that a falling clock hides are [among the gone](bugs/slow-clock-hid-a-delete.md).

## Forwarding

| Way to make a resend harmless | Verdict |
| --- | --- |
| `If-Match` with the last ETag | A record that was sent, and then deleted on shore, looks never sent |
| A serial number in each record | Changes the records, and a delete leaves none |
| A file of positions on shore | Not atomic with the write, and a mirror lacks it |
| **Log the beginning of each batch, and skip ids that changed after it** | Built. It is right for each id, so a batch may come in any pieces, late or twice. The entry also chains the batches, which is the only way to notice a boat whose whole folder went back |

That costs the shore one small write for each batch. The boat saves ids and ETags, and no records, so a record that it has since hidden or deleted is not resent.
The chain does not show a loss within a batch, so the boat also keeps the shore's position at its last acknowledgement, and the shore checks it.

## Cost

One lone node on two busy cores, with small records. One run each, so differences under a half mean nothing.

| | 500,000 records | 5 million |
| --- | --- | --- |
| No change | 2.1 ms | 1.4 ms |
| 10 new records | 1.4 ms | 1.8 ms |
| Median page of 1,000, of 100,000 replaced at random | 23 ms | 20 ms |
| The same, when none matches any more | 12 ms | 11 ms |
| Median page of 1,000 from the start | 25 ms | 27 ms |
| `forward` of 10 records | 0.02 s | 0.04 s |
| `forward` of 100,000 | 5.9 s | 5.3 s |

## Open

- Not measured: 1,000 members, real links, or a head with billions. Each page makes a bitmap for every segment with a write in its window, so `cursor=start` reads them all.
- While a mirror runs 0.3.0, merges keep no sequences, so old records may come again.
