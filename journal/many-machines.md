# One try on 600 machines

**Status: current in part.** [loading-in-time](loading-in-time.md) has replaced its dealing and its estimates of the disk, and [making-tiers](making-tiers.md) the fold of the largest archive.

## The problem

Sixty billion records need about 600 machines, and the budget buys them once, for 50 minutes. `bench/hosts.sh` had served up to 171. [Its runs](full-size.md) showed what would go wrong:

| Seen | At 600 |
| --- | --- |
| 150 of 480 core-hours were idle, between one step and the person who started the next | The same share is 15 minutes |
| A machine vanished in most runs. The check waited eight minutes for one, and nothing worked without the first driver | Several will |
| Passing ten minutes of writes to every machine took four minutes, and each trial had its own scan | 240 MB to each of 600, and two minutes for each scan |
| Every host of a shelf drew the time and bay of all records of its archive | 110 hosts each draw 3.3 billion |
| Every such host polled the head's `/network`, which describes all members | 2,000 pollers |
| Speeds were put into the list of machines by hand | |

## The design

It is `tidebench hosts` now, in Go. The shell could not share a scan or notice a silence without becoming a program anyway.

**Who decides.** Every machine reports to every driver, each 1.8 s among 600, and says which driver it follows. One that more than half follow is the chair, and alone writes numbered *marks*: a step has begun or ended, this is the layout, a trial starts then.
Every machine keeps all marks, so any driver can go on from them. A reply names some machine that already has a new mark, so the large ones spread from peer to peer.

| Not taken | Why |
| --- | --- |
| A fixed schedule by the clock | Needs no chair, but every step must be given its worst time |
| The first driver that is alive, in each driver's own view | Two decide if they cannot hear each other |
| Raft among the drivers | A library and its storage, for about 20 decisions. Half of the drivers could then not be lost |
| Laying out beforehand, and copying the folder | It needs the speeds first, and so a person between two commands. A thousand copies of the roster are also too much to send |

This is no consensus. A chair that stands still for 30 s in the middle of a decision can write a mark that another has written too. The machines then follow the other, and it alone is out of step.

**The check.** Servers need no writes. The chair scans every record that a write has named, and servers scan the loaded ones that none has. Each gets a part, with the few keys to leave out, and asks for the next when it is done.
A part is a run of records, and so of one or two archives. Most searches have no match in it, which keeps results small. With the earlier stripes, every machine returned a page for nearly every search.
The oracle's tests now judge their stories both ways, and demand the same verdicts.

**A lost driver's writes** follow from its seed and the trial's start, so the chair works them out. Sending each ledger to a second driver first would have put a round trip before every write.
The price is that they count as never acknowledged, so a node could lose one unseen. The report says so.

**An archive that was not loaded whole** is a trap. Its summary is true of what it has, so planners rightly rule it out, and the oracle would call those answers wrong. Its loaded records now may or may not show, and an answer that needed one is not good.

**A lost shelf's pieces** are built again by the archive's other shelves. A piece is the same file wherever it is built, so the head takes it for a copy, and the product needed no change.

**Dealing the records.** Each host of a shelf deals one slice of the archive, and keeps the lists as differences, at a byte or two a record. A builder fetches its piece's list from every slice, and deals a slice itself if that host is silent.
Each host still draws the sample that divides the archive, which is a 500th of it.

**Folds begin as shelves finish,** since every host builds its largest archive first, and only the head's host watches it.

## What the disks must hold

| Bytes | Before | Now | From |
| --- | --- | --- | --- |
| Tiers, a record | 6, and 12 for the first 16 million | 52 at 100,000 records, 13.5 at 8 million, 1.8 at 270 million | 49, 12.6 to 16, and 1.63 were measured. The last is the 4.9 GB of [3 billion](shelves-at-size.md) |
| Kept layers, a member at 60 billion | 3.3 GB | 1.6 GB | The tiers, over 128 groups. Any member may become a keeper, so each is given the room |
| The largest head, at its peak | 35 GB | 20 GB | Its tiers, a fold's 12 GB, and its layers |

The old rule was too high for large archives, and too low for small ones: it foresaw 4.85 GB for [16 million records](where-the-time-goes.md), which took 6.39.

Processes were dealt by their weight for searches, so shelves of 4 GB came last, and did not fit the gaps. They are now dealt by their disk, and each archive's site is chosen first.

## Does it fit?

| `lay-out`, with shelves of 30 million | Servers | GB, and at the peak | The last to load, for its speed | Core-hours, with six drivers of 4 cores |
| --- | --- | --- | --- | --- |
| 60 billion, one copy, disks of 22 GB | 546 of 2 cores, 15 of 4 and 3 of 8 | 10,700 and 13,800 | **Refused:** they have 12,400 | |
| The same, with a second disk of 8 GB | The same | | 1.1 to 1.2 times the mean | 1,000 in 50 minutes |
| The same, with only 22 GB | 660, by a slightly lower estimate of 13,500 | | 1.4 | 1,000 in 43 minutes |
| Ten billion, with mirrors and two copies, 22 GB | 270 of 2 cores | 4,300 and 5,300 | 1.03 | 330 in 35 minutes |

Of the 13,800 GB, segments are 8,800, kept layers 1,640, tiers 210, the scratch files of folds 2,000, and the entries that shelves keep for folds 1,100.
That takes every member for a keeper, since sites and silences move that role, and all folds to run at once. Neither will be so on every machine, but either can be on any one, and we found no safe way to count less:

- **Holding pieces back until a host's own fold has ended** frees room only beside the 45 largest heads. On other hosts most pieces are of larger archives than its own, and so must come first. We worked that out, and did not build it.
- **So the peak is not within a tenth of the final size.** It is up to 1.29 times that by the estimate, and was 1.13 and 1.16 in two small runs. To get there, a fold would have to build its tiers as the entries arrive, with no copy on the head's disk.

Two things are serial in the largest archive, by arithmetic, and may not fit the 16 minutes that load and warming have:

- Its head fetches 15 to 20 bytes of entries for each of 3.3 billion records. At the 100,000 packets a second that [such a machine](full-size.md#the-setting) carries, that is six to eight minutes.
- It then sends 6 GB of layers, at the 16 MB/s that a keeper's pace allows: six minutes more. Until then it matches any word, which costs asks and no answer.

## What was tried before the run

All on four cores of a busy machine, once each. This kernel cannot delay packets, so no rehearsal had distance between its sites.

| | Result |
| --- | --- |
| 600 roll calls in one process, with the chair and a server lost | All got the same marks. The drivers sent a mark of 1 MB 332 times, and other machines the rest |
| Laying out 1,000 nodes and 1,983 shelves | 8 s, and 1.2 MB as a mark |
| The chair's part of a check, with 7.4 million written records | 18 s to read the ledgers, 8 s to scan them, and 1.2 GB. Working all six ledgers out took 5 s |
| A server's part, for 1,200 searches | 3.4 to 4.3 µs a record. On 1,176 cores as slow as these, 60 billion take three to four minutes |
| One of five shelves lost in a load, with one piece built | The others built its pieces. All 53 searches were good and right |
| Two of five servers replaced by empty ones in a load, one with a head | Everything was loaded, and all 53 searches were good and right |
| 18 servers in three sites, with mirrors, two copies and second disks. A server lost in a trial, and the chair in the check | The check began again, and none of 375 answers was wrong |

**Found by those, or by reading:**

- A trial that was broken off has made writes, which a later check must know of.
- A replaced machine waited a minute for its empty shelves to be ready, which they cannot be before it has built.
- A chair that had been cut off would have called everyone lost for a second. Hosts would then have built each other's pieces, and a load could have ended early.
- Reading files to warm them does nothing for a node that has a cache of its own, so that step went.
- A record that passes through a node was dealt as one that is built on a shelf, though it costs about three times as much.
