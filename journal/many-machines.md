# One try on 600 machines

**Status: current.**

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
