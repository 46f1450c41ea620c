# Tiers, keepers and proofs, as built

**Status: current.**

[manifest-format](manifest-format.md) has the problem, the format and the prototype's measurements. This page has where the product departs from it, and what it measured.
All times are from a shared virtual AMD EPYC at load averages of 30 and more, and each is of one run.

## The result

`tidebench requests` with 1,000 archives, 10 million records, seed 77, after five minutes of 10,000 written records a second. The planner sent no floors yet.

| | Measured | The prototype, at 100 million |
| --- | --: | --: |
| Proofs, KB a search | 58 | 74 |
| For a rare word, which claims nearly every archive | 204 | 230 |
| Layers that a member receives, KB/s | 22.1 | 22.3 |
| Contenders; asks; probes | 7.0; 9.7; 3.1 | 14.8 |

Among 1,000 real processes at 1,800 searches a second, with the [new heads](heads.md), a member received 53 KB/s of gossip and layers, where it had received 157.

## Departures

| The specification | The product | Why |
| --- | --- | --- |
| Every tier keeps its run | The bottom tier and the largest keep none, and are rebuilt from postings | A run is about twice its tier: 10 to 19 bytes a record at 17 million. The bottom is merged only as the archive doubles, and that narrows it for free |
| A run keeps every prefix and id | It leaves out those that the bottom tier passes | That is safe once the bottom has no run. See [CPU](#what-a-written-record-costs-its-owner) |
| A keeper judges by its own layers through a proof | A stored layer has a checksum of each 128 bytes | A path is about 18 hashes. With checksums and the index in the file, a start need not read a large layer either |
| A one-byte counter in the head names the stack | The top tier's salt ends in a serial of two bytes | A restart would reuse one of 256 too often, and an honest keeper be blamed. Two bytes [repeat too](bugs/honest-proofs-rejected.md), so a keeper says which stacks it meant |
| A keeper compares a layer's root | It works out a **name** from the root, the shape and the name below | A layer can be held before its manifest comes, and a false one only has a name that nobody lists |
| A badge is from the record's id | It is from its number in its batch, and its time | It need only be the same for one record's words in one run. Records of one second in one write then differ for sure |
| No version lists its keys | An archive of up to 1,024 lists them all | Without that, a planner with no room for others' layers asked three tiny archives where it had asked none, since a probe did not pay |
| Proofs come as datagrams that stand alone | One reply, in which each proof has its length | The link has parity and asks again for lost pieces, and the planner splits large probes itself. A bad proof still spoils no other |
| The fold of a large tier holds back nothing | Versions go on with tiers on the heap, up to half a million records | Beyond that the archive matches any word until the next fold |

Under 256 members a node used to keep every folded tier, and `newest` told the rest. Now absence takes every tier, and following each version of a busy owner would cost each member about 5 µs for each record
written anywhere (est.). So beyond its duties a node follows four changes and then one a minute, and otherwise waits until the owner has rested for 30 s.

Salvage rebuilds the last page of an early segment by deriving its stored summary again. Deleting the old keys lost every record in one case of `TestAnyOnePageAtTheEndOfAnEarlierSegmentCostsNoRecord`.
So `summary.AsReleased` makes those bytes in 190 plain lines, and a test compares it with a released segment.

## An owner that dies just after signing

Its last version would name layers that nobody has, and every search for a word would need it.

| Option | |
| --- | --- |
| List the top tier's keys in each version | 60 KB/s at every member (est.), which is what the format removes |
| Build the tier, wait for keepers, and then sign | Writes during the wait are in no tier. On slow links the busiest archives would always have some, and contend for every word |
| **Sign, and hold the version back** until one member of each group confirms, or for 0.6 s | Taken. It costs 32 short messages a version, and one round trip of delay. Meanwhile addenda name the stack before, with the keys since |

What is left of the window: a member that confirms and dies with the owner within the 0.4 s for which it batches; a group that does not answer in 0.6 s; and a version with a new pledge, which is not held.
Keys past the list's 8,192 go into [parts that only addenda have](bugs/killed-below-the-keyed-rate.md).

## What a written record costs its owner

At first, 37% of it was looking keys up in the owner's own tiers: once at the write, for `newest`, and again at each merge. Seven keys in ten are prefixes. Now a key is looked up once, in the bottom tier alone.

| The run above, 3 million written records | At first | Now |
| --- | --: | --: |
| Widening, CPU seconds | 92 | 25 |
| The tiers of versions, with signing | 105 | 45 |
| Folds, with those of the loaded records | 68 | 37 |
| Parsing the corpus, which did not change | 54 | 39 |
| All three, over that | 4.9 | 2.7 |

Reading varints and writing bits a word at a time are in the same change, and were not measured apart. A hash of one block takes 67 ns when it is padded in place, 96 through `Sum256`, and 42 in the library's assembly alone.

**Proving and checking gained nothing that we could measure** from that, from skipping unwanted visits in one step, or from prefetching less. Before those they were 4.5 and 3.9% of the CPU of 1,000 processes,
with about 2% in cache misses at the keeper and 2% in hashes. Hashing two paths at once would need assembly of our own.

## Loading

260 real nodes on four cores took 4 million `field` records from `tidebench load`. We did not run 1,000. The first two rows shared their cores with other work.

| | Seconds | CPU seconds, to 50 s after | Layers received by a member, MB | Kept on all disks then, GB |
| --- | --: | --: | --: | --: |
| At first: all at once | 107 | 348 | 15.1 | 3.4 |
| At first: 11 at a time | 79 | 288 | 9.9 | 2.4 |
| **Now: all at once** | 73 | 308 | 7.5 | 2.5 |
| **Now: 11 at a time** | 72 | 296 | 6.7 | 2.2 |

We had thought that a load of every archive would show as congestion of gossip, and made that the sign to stop giving batches tiers. But each archive got its batches slowly, and keepers were sent twice as much.
Now the alliance's size is the sign: large writes get tiers only at the rate that would double their archive in half an hour. A load is folded once it pauses for twice as long as it last did, up to 22 s.
The price is that one bulk of 1,000 records makes a small archive match any word until its fold, which is 0.7 s after it, or 11 s while gossip is congested.

## What a keeper holds at 60 billion

`go -C experiments run ./format/kept 0 3 12 50 200 600` builds one tier from the newest records of the archives of those ranks. These are bytes a record, with the index and checksums.

| Archive, by its millions of records | 1 million | 4 | 17 | 67 |
| --- | --: | --: | --: | --: |
| 3,276, which is spread widely | 27.3 | 16.2 | 9.0 | 5.0 |
| The same with at most 256 visits a word | 21.9 | 11.9 | 6.0 | 3.1 |
| 1,267 | 13.3 | 7.8 | 4.2 | |
| 611 | 17.9 | 10.1 | 5.4 | |
| 234 | 16.2 | 9.2 | 4.9 | |
| 65 | | | 4.7 | |

Each fourfold takes 40 to 47% off. The limit is 4.6 bytes a record. By 5.7 at 17 million and that trend, a member of 128 groups holds **1.2 GiB** if the archives were loaded, and **1.7** if they grew by writes and so have many tiers.
With a flatter trend, 6.5 and 38%, it holds 1.5 and 2.0. **Those are extrapolations:** no tier of over 67 million records was built, upper tiers have a larger index, and a fold is held twice for a while.

We had expected visits to need a tight budget. They mattered in one archive of six, so the budget is loose: half a visit a record, and at least 17 million. What it costs in contenders was not measured.
Building the tier of 67 million took 9 s, or 21 to 32 s with a budget.

## Two things that the first tests missed

- **Dead layers after short runs.** A keeper freed no pack in its first two minutes, in case a manifest still named one of its layers. Among 1,000 nodes, each run of two minutes left 4 GB more. Now an owner's unlisted layers go once its manifest is known.
- **Three of 44 planted faults.** The random histories have a few hundred records, so no word was too rare to list its visits, no load overtook a fold, and no prefix was checked that a bottom tier had passed by chance. Each now has a test of its own.
