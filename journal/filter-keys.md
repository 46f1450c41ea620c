# Which keys go in the word filter

**Status: superseded** by [manifest-format](manifest-format.md).

A keeper holds a 32nd of all filters ([slices.md](slices.md)) and may spend 500 MB on them at 60 billion records. That is under 3 bytes a
word, and the words themselves take 2.17: 16 bits in 64-byte Bloom pages, and a twelfth more for the Merkle tree. Every
other kind of key has to fit in what is left. A new key also goes to all 1,000 members, at 3 bytes, until the next fold.

Figures are from `experiments/elimination` (at a09e045) with 1,000 archives; [manifest.md](manifest.md) has the method.

## Prefixes: kept, as half keys

At 10 million records, seed 1, a prefix query of the standard mix has 55 holders.

| keys for the starts of words | nodes left | MB at a keeper | standard mix, asked over holders |
| --- | --- | --- | --- |
| none (follows from the design) | 1,000 | | |
| whole keys at 4 and 6 bytes (4f8b96a) | 456 | 3.1 | 2.37x |
| **half keys at each length from 4 to 8** (cac0a25) | 70 | 2.7 | 1.44x |

The first guess was that a shorter prefix stands in well for a longer one. It does not: short prefixes are what every
archive has. Whole keys at every length would have more than tripled the filter. Three things made all five lengths cheaper than two:

- A half key sets four of a key's eight bits. About 2.6% of absent prefixes pass, which is little beside the true holders.
- A half key's bits are among its whole key's, so a word is its own longest prefix for nothing. The price is that the word
  "eros" passes 2.6% of the archives that only have "erosion".
- Among the newest keys, the 5-byte start stands for all longer ones.

Prefixes may take the room of 524,288 keys or an eighth of the words, whichever is more, and the longest go first. The head
says how long they are. So **a very large archive is asked for nearly every prefix**, and at 60 billion records most archives are that large.

We looked for room again. An archive of 17 million records, the median at that size, has 2.44 million words, and 1.0, 1.5, 1.7 and 1.9 million starts of 5, 6, 7 and 8 bytes (seed 77).
As half keys, the longest alone would add 40% to its words and all four 127%. The heaviest keeper has 4% to spare, and under 1% [at worst](slices.md#the-most-that-a-keeper-holds), so this stays as it is.

## Ids: kept, without their last two digits

A search by `ids` with no collection asked all 1,000 nodes. A key for each record would be ten times the words. Dropping two
final digits gives a hundred serial ids one key. Random ids get no such help, so ids have a budget like that of prefixes, past
which the archive has no id keys and is always asked. At 100 million records, a budget of 65,536 left 92 nodes against 14
holders (seed 1), and 524,288 left 29 against 17 (seed 77).

## Pairs of words: rejected

At 100 million records (`-keys`, seed 1) an archive has on average 78,000 words and 1,029,000 adjacent pairs. Thirteen times the
keys could at best take a rare phrase from 12.3 nodes to 1.2, which is half an ask in 34 over the standard mix. A phrase of common
words would gain much more (885 to 248), and remains the worst kind of query.

So we tried the pairs of only the commonest words, as exact sets and with ranks known to all, which is their best case (`-pairs -seed 77 -records 20000000`).
New keys are those that an archive's last tenth brought. The traffic is worked out from them, at 3 bytes a key and 10,000 records a second.

| pairs of the commonest | keys an archive | new keys a record | KB/s more at every member | nodes left for a phrase of common words |
| --- | --: | --: | --: | --: |
| none | 0 | 0 | 0 | 807 |
| 100 words | 5,124 | 0.09 | 3 | 748 |
| 300 | 18,701 | 0.50 | 15 | 663 |
| 1,000 | 50,549 | 1.72 | 52 | 555 |
| 10,000 | 165,450 | 6.87 | 206 | 314 |
| all | 246,477 | 10.81 | 324 | 268 |

Gossip has about 15 KB/s to spare, which buys less than a fifth of the asks, and the store would need a scan of pairs. Still rejected.

## Joint keys of cell and word: rejected

These help only if every planner holds them, since probing costs more than asking 14 nodes. The same run, with exact sets, which is their best case:

| for cells of at most | keys an archive | nodes left for a bay query (2.3 hold a match) |
| --- | --- | --- |
| no joint keys | 0 | 14.3 |
| 1 record | 1,565 | 13.5 |
| 10 records | 10,558 | 10.1 |
| 100 records | 41,447 | 6.2 |
| 1,000 records | 99,594 | 4.5 |

At a byte a key, the third row more than doubles every manifest to save three asks of 34 over the mix. The fourth saves six and breaks the limit
of 32 KB. Each record written to a sparse cell would also send some twenty keys to every member.

They are the only cure for the largest surplus that is left: a bay's 12 needless asks are 8.7 of the 11.3 in the standard mix. So we tried them again as small Bloom filters, whose errors
add up over the cells that a bay touches (`-keys`, seed 77; 14.6 left without them).

| for cells of at most | 2 bits a key: KB an archive, nodes left | 3 bits | 4 bits |
| --- | --- | --- | --- |
| 10 records | 3.1, 12.4 | 4.7, 11.6 | 6.3, 11.2 |
| 30 records | 6.4, 11.5 | 9.6, 10.3 | 12.8, 9.5 |
| 100 records | 12.9, 10.8 | 19.4, 9.2 | 25.8, 8.1 |

Saving 2.4 asks in 36, and those the cheapest, would take 6 MB more heap in every process, a scan of words by place, and a way to void a cell's filter when it is written to. Still rejected.

## Saturation

`-words -records N` builds the filter of one archive with serial ids, and tries a million absent words.

| records | words | bytes a word, all keys and the tree | absent words that pass |
| --- | --- | --- | --- |
| 1 million | 379,442 | 4.50 | 0.074% |
| 5 million | 1,046,421 | 2.81 | 0.085% |
| 17 million | 2,439,665 | 2.42 | 0.082% |
| 50 million | 5,502,265 | 2.45 | 0.088% |

Later layers get 24 bits a key, so that they add little: with 1.7 layers an archive and the newest keys, 0.8 of 1,000 nodes pass an absent word.

**Extrapolated** to 60 billion records, with log-normal sizes (σ 1.6), the corpus's growth of vocabulary and the bytes above: all
filters take about 14 GB, and the mean keeper about 440 MB. [slices.md](slices.md) has how that is spread evenly.

## Proofs

These figures are from before slicing. The tree has four children a node and 16-byte digests, and does not store its lowest level. For one absent word over 968 nodes
at 100 million records, the proofs take 489 KB, 3.9 ms of the keepers' time together and 2.1 ms of the planner's, on a busy
machine. Holding every filter instead would take 374 MB a node rather than 11.7 at that size, and 13.9 GB at full size.

A static filter such as a binary fuse needs fewer bits, but wants all keys in memory while it is built, and reads three places,
so three proofs. A Bloom layer is built in two passes over the store, one to count and one to fill, with no memory but its own. The static kind was not tried.
