# One summary

**Status: current in part.** A summary still merges by union, but a segment now stores only its outline. [manifest-format](manifest-format.md) replaced the stored keys and the filters.

## The problem

At a09e045 the publisher had a summary of its own, apart from the store, which it made by reading records.

- Every start read the whole archive, and the node was asked for every word meanwhile: 13 s at 50 million cached records, and by extrapolation a terabyte at 3 billion.
- Folds rebuilt 167 keys for each one added, at 100 million keys. With no searches, 1,000 nodes took 7.6 cores for 10,000 records a second.
- It could say only whether an archive might match. On the [`field`](field.md) traffic that left 150 asks a search, for 51 archives with a match: 81 for a subject,
  478 for words in a place, and 950 for the latest records. No filter can do better than 51, so the manifest had to bound ranks too.
- Its quadtree was drawn anew from all records, so two summaries could not be joined, and a write could not be described by itself, as [witnessed writes](witnessed-writes.md) need.

## The design

A summary is a value that merges by union: cells of one fixed grid, steps of sort times, tag sets, and whole 64-bit hashes of keys with the time of their newest record.
It is a [section](sections.md) of each segment, so it is written, checked, mirrored, backed up and rebuilt by code that already existed.

| Choice | Why | What it replaced |
| --- | --- | --- |
| Whole hashes, sorted | Any set of summaries merges in one pass, into a filter of any size | Reading the term dictionaries, and records for ids |
| A fixed grid | Union needs no redrawing | The quadtree |
| The checkpoint names summaries by their content | A start folds only what changed. A restored or mirrored folder needs no special case | Sequence numbers, and the scan |
| A tier is at least twice the next | 8.0 keys built for each one added at 100 million keys, in 7.6 tiers on average (`TestFoldsRebuildFewKeysForEachOneAdded`) | 167 keys |
| Sorted fingerprints (Elias-Fano) in place of Bloom bits | A key can carry a value, its [age](words-by-place.md) | Bloom pages |

We kept the checkpoint, against the first plan. Without it a start would rebuild every tier, and all keepers would fetch them again.

## Measured

1,000 nodes and 100 million `field` records on eight machines of 8 cores, with a seed that we tuned on (101), at 5b3e753 to 4327eef.

| | a09e045 | This design | Target |
| --- | --: | --: | --: |
| Asks a search, with [outranking](outranking.md) | 150 | 52 | |
| A keeper's disk | 12 MB | 33 MB with 8 slices, 17 with 16 | |
| A keeper's traffic at 10,000 records a second | | 44 KB/s with 8 slices, 13 to 23 with 16 | |
| Gossip at that rate | 68 KB/s, on another corpus | 94 to 133 KB/s | 150 |
| Gossip while all archives load at once | 2,000 KB/s | 660 KB/s | 150 |
| Loading all at once, against a few at a time | 0.25 | 0.69 (7,900 and 11,500 records a CPU second) | 0.75 |

On one 32-core machine at 6002a7b, writes alone took 10.2 cores, against 7.6 before and a target of 5. That includes witnessed writes, which have a target of 9.
Folds were 6% of the CPU at 1,500 searches a second, and gossip 7%.

## Wrong guesses, and what failed

- **We reckoned a keeper's share at 17 MB, and it was 33.** Sixteen slices over 64 groups halved it, and a word still takes four probes. With 64 groups and 8 slices it would take eight.
- **A cold start of 1,000 nodes became slower: 66 s against 31.** A load ends with a fold, and the store then tidies its segments by merging them. The merged segment had a name that no tier covered, so
  the next start folded everything again. The publisher now recognises a merge of covered segments by reading its keys once (74a78bc).
- **Reading whole summaries at a start cost 35 s and 2.5 GiB at 750 segments.** Only keys need the lists of visits to places, so a start reads outlines alone (f526ad0).
- **Larger versions made leases lapse under loss.** With 20% of packets lost, the worst age of a beat over 24 seeds went from 18-25 s to 18-32 s, past the lease. A member now pulls a lapsing origin from every neighbour at once: 17-26 s.
- **The property test missed four of 45 planted faults at first:** a long list of alternatives, a fold that left out a newer use of an old word, a crowded place, and a null footprint.
  Its generator made none of those. It does now (`experiments/planted`).
