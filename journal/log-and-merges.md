# The log and the merges

**Status: current in part.** The log's sectors and syncs stand. [store-log](store-log.md) changed what its frames hold, and [segment-5](segment-5.md) the merges during a load.

The store must sync every write before it is acknowledged, with 1,000 processes on one disk; take batches of hundreds
of MiB; keep few segments without rewriting much; and never turn damage into a shorter answer.

All figures are from a 32-core virtual machine that was busy with other work (load average 190 to 530), so CPU times and
counts are worth more than the rates. Its disk is virtio with ext4.

## Appending: write over zeros

A sync of a file that has grown must also save the file's size. We compared three ways to append 600 bytes durably
(`go -C experiments run ./store/sync`; median and range of three interleaved runs):

| space for the append | 1 log: appends a second | CPU each | 200 logs at once: appends a second | CPU each |
| --- | --- | --- | --- | --- |
| the file grows | 2,950 (2,920 to 3,250) | 149 µs | 13,100 (11,700 to 25,600) | 126 µs |
| reserved by `fallocate` | 3,700 (2,720 to 4,510) | 101 µs | 19,100 (18,600 to 21,000) | 110 µs |
| **written with zeros ahead** | 4,720 (4,400 to 5,080) | 110 µs | 25,800 (20,800 to 26,800) | 97 µs |

We expected a far larger gap, from commits of the filesystem's journal. This disk turned out to have no journal (there
is no `jbd2` entry for it), so the growing file pays only for its inode. We have not measured one that has. Zeros won on
rate all the same, need no call that macOS lacks, and make the next section possible. They cost writing small
frames' space twice, so frames of 64 KiB and more skip them.

Recycling old logs would save the zeros. We did not build it: stale frames would then lie where a torn one can, and a
backup could no longer read a log from outside the process.

Group commit needs no goroutine: whichever writer gets the lock commits all that queued during the last sync. With eight
writers, 4.1 to 4.7 batches share a sync.

## A torn write is not damage, and damage is not a torn write

With one checksum for each frame, a bad last frame is ambiguous. If a crash tore it, it was never acknowledged and must be
dropped. If a bit flipped, it was acknowledged, and dropping it silently loses a record or brings a deleted one back.
In a quiet archive the last frame stays last for weeks.

So each 512-byte sector has its own checksum and the number of its frame's first sector. A disk writes a sector wholly
or not at all, and the space was zero, so a torn frame has only intact and blank sectors. A sector that is neither is
damage, and so is a blank one before a later frame. The test flips every bit of a log in turn. The price is 2.3% in
headers, and padding to a sector for each commit.

Two limits remain. A disk that garbles the sector it was writing makes the node ask for help where it could have gone
on. And last frames that are zeroed or cut off cleanly look unwritten: the catalogue's sequence number, the mark and the
witnesses catch that.

## A failed sync

Linux marks the pages clean after a failed sync. They stay readable, and no later sync saves them. The memory disk
does the same, and three rules follow, each with a test that fails without it:

- The refused frame is cut off, durably, before the log takes another or is closed. Its sequence number is used again.
- A restart writes the last frame again before it trusts it.
- A refused bulk's segment stays on disk until its frame is surely gone.

At first we cut the frame off only at the next append. The full-disk test then found a refused batch after a restart:
the frame had fitted, and only the zeros after it had not. That is allowed, since a 503 means "may have happened", but
it would have been the usual case on a full disk. Now the cut is tried at once.

On a real 12 MB tmpfs a node acknowledged 33,396 records, refused 200 batches, and counted exactly 33,396 before and
after `kill -9`. Restarted with no free byte it stayed `recovering`, and it went on by itself once the disk grew.

## Large batches skip the log

A batch of 256 KiB or more is indexed outside every lock, straight into a segment, and the log gets only the file's
number. The ids that it replaces are looked up outside the lock too, and under the lock only in parts that appeared
meanwhile.

Committing such a segment through the catalogue would save a step, but older writes in the log would then replay on top
of newer records. The rule that we kept is simpler to argue: the catalogue lists only segments up to the last flush.
Its deletions may run ahead, since a replayed write that finds nothing to delete ends the same.

Deletions sit in the catalogue until a segment has 4,096 new ones, and then move to a file of their own. Otherwise a
50-million-record archive that is a third deleted would write 16 MB of catalogue with every 1 MiB flush.

## Which segments to merge

Fixed size classes fit badly when bulks come in any size. Our rule has none: merge the longest run of smallest segments
whose result is at least *g* times its largest input. Rewrites for each record, and then the mean number of segments, from
the real rule on made-up sizes (`go test -v -run Policy ./internal/storage/store`):

| *g* | 100,000 records by 1,000 | 5 million by 10,000 | 50 million by 1,000 |
| --- | --- | --- | --- |
| 2 | 3.3; 3.7 | 4.5; 4.9 | 6.5; 14.6 |
| 4 | 2.2; 5.0 | 3.1; 7.3 | 4.8; 18.4 |
| **6** | 1.6; 6.8 | 2.5; 9.9 | 4.1; 20.5 |
| 8 | 1.5; 7.3 | 2.5; 9.7 | 3.7; 23.2 |
| 12 | 1.0; 11.3 | 2.2; 11.8 | 3.7; 26.4 |

We chose 6 before making the table, and it gave no reason to move: 8 saves almost no rewriting, and 4 saves two segments
for a quarter more. In a large archive the count comes from the limit of 4 million records a segment, whatever *g* is.
Two later changes, filling final segments and tidying when writes pause, are in [engine.md](engine.md#fewer-segments).
A segment is also rewritten alone once a third of it is deleted.

We planned to cut large merges by time, and did not. A segment is already ordered by era inside, and an archive with one
date on millions of records cannot be cut at all. We never measured what cutting would gain.

Backpressure by waiting would need a goroutine to wait for, and the simulation has none. So a writer that finds 12 MiB
buffered, four flushes' worth of log or bulks, or a crowd of 32 segments, does the work itself. Long merges take turns, which leaves the second
maintainer free for flushes.

## One store, from 0.5 to 50 million records

`GOMAXPROCS=4 go -C experiments run ./store/grow -records 50000000`: three writers of 10,000-record batches, then 20,000 single
replacements of random ids from eight writers. CPU includes making and parsing the records, and all merging.

| records | 500,000 | 5 million | 50 million |
| --- | --- | --- | --- |
| bulk: CPU for each record | 33 µs | 36 µs | 34 µs |
| bulk: rewrites for each record | 1.6 | 2.4 | 2.8 |
| segments, then after the replacements | 5, 13 | 3, 11 | 30, 38 |
| bytes a record | 229 | 220 | 221 |
| replacements a second | 6,200 | 8,900 | 8,700 |
| their p50 and p99 | 0.8, 7.1 ms | 0.6, 5.6 ms | 0.8, 2.3 ms |
| heap after the bulks | 0.04 MiB | 0.10 MiB | 0.43 MiB |
| heap after the replacements | 0.65 MiB | 1.5 MiB | 6.3 MiB |
| opening the store, files cached | 22 ms | 21 ms | 53 ms |
| verifying every byte, files cached | 0.04 s | 0.28 s | 2.3 s |

The heap misses our aim of 2 MiB in the last column. Deletions are bitmaps in 512-byte pages, and 20,000 scattered ones
touch most pages. That is its ceiling, one bit a record, but it does grow with the archive: 375 MB at 3 billion records.
At that size there would also be about 1,000 segments, each probed for every written id. Both need work before then.

## Testing the tests

The main test reopens a power-failed copy of the disk before every step of I/O, while steps also fail at random and the
process restarts, and compares it with a map. It passed at its first run, which proved little. So we removed nine safeguards, one
at a time. The tests caught five, and four went unseen: each needs two faults in a row at
one particular place. They are now scripted in `doubt_test.go`, and all nine are caught.

## One word, 4.7 billion times

To try the cap on a merge's bytes on a real node, we loaded 2,400 records of 1.96 million `a`s each, whose postings come to over 4 GiB. Merges stopped at segments of 1,805, 1,805, 954 and 642 MiB.
Counts of the word and of two rare phrases were right, and again after a kill. A phrase that half the records hold, at their ends, was refused at its deadline of 10 s.
