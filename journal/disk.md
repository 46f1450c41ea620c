# Less disk on 30 small archives

**Status: a record** of the code of its time.

On 30 archives of 3 million records in all we took 353 bytes a record, and [OpenSearch](opensearch.md) 338. We loaded the same corpus as `bench/opensearch.sh`
does (seed 83117, `du` of each `data` once the nodes are quiet), on a shared machine. OpenSearch was not run again.

| bytes a record | 87f09f0 | now, three loads |
| --- | --: | --: |
| Segments | 238 | 201 to 202 |
| Logs, with their zeros | 1.6 | 1.6 |
| A node's own filters | 3.8 | 3.8 |
| Its copies of the others' | 108 | 107, 115, 110 |
| **In all** | 351 | **314, 322, 317** |

**Wrong guesses:** log tails, unmerged segments (33 for 30 nodes), the phrase books (2.4) and the filters' Merkle trees (8% of them). None is worth having.
Of the 238, bodies were 115, postings 57, entries 22, ids and their table 17, the dictionary 11 and footprints 10.

## Time and place were stored twice

A body spelled out what its row holds as numbers: 13 bytes for a time, and 5 for each coordinate. Now one byte says "the time", "the date", "the bounds" or
"the next coordinate", wherever the text is just what we would write. Other spellings cost what they did.

| | before | after |
| --- | --: | --: |
| A body of the corpus, bytes | 105 | 76 |
| A NAIP STAC Item | 196 | 189 |
| 10 archives of 1 million records in all: bytes a record | 229 | 197 |
| records a CPU second, with merges; both on one core at once | 44,400 | 43,000 |
| mean µs of an ask, in three such runs | 34, 29, 38 | 36, 32, 39 |

So it costs 3% of ingest, and 2 µs for a page of bodies. The package's benchmark shows about a third more for one body, partly since it fetches each row's numbers from far away.
**Real records gain less than the corpus:** they are longer, and a coordinate with more than seven decimals gains nothing.

No code was free, so the four are blank slots at the start of a phrase book. A book of version 2 has none, and one decoder reads both. An archive hands its book on
to new segments, so one that is older gains only when its book is next trained.

## The others' filters

A third of the total is each node keeping all 29 others' filters. A replaced one stayed for a lease, so two loads with the new bodies gave 335 and 326; the first had
fallen to 314 after 80 s. Only a keeper's duties are ever probed, so the other copies now go at once.

Keeping only the duties (`kept_mib = 0`) should halve that third. We left the default, since it [saves probes and asks](kept-filters.md). This share grows with the number of
members until a node holds 16 MiB, so **an alliance of more or smaller archives can still take more disk than OpenSearch.**
