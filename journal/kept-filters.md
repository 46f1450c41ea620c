# Kept filters, or everyone holding every filter

A word filter that still works for a 50-million-record archive takes megabytes. Either every member holds all of them and
judges a rare word alone, or each holds its group's and asks about √N keepers for proofs. Both are the same code: `kept_mib`
sets how much a node holds beyond its group.

200 processes, 4 million records of seed 55, 500 searches a second, on 8 cores of a shared machine. One run each; no checked answer was wrong.

| | own group only (`kept_mib = 0`) | everything (`kept_mib = 256`) |
| --- | --: | --: |
| Filters at each node | 1.5 MB | 27 MB |
| Their refetching under the standard mix's writes | 0.4 KB/s | 18 KB/s |
| Ready after a restart | 6.9 s | 15.4 s |
| Rare word: nodes asked, for 2.0 holders | 2.2 | 2.2 |
| Rare word: CPU a search, and p99 | 4.3 ms, 6.4 ms | 1.9 ms, 3.0 ms |
| Bay: nodes asked | 2.8 | 2.3 |
| Standard mix with writes: CPU a search, and p99 | 5.0 ms, 13 ms | 5.0 ms, 14 ms |

Holding everything halves the cost of a rare word, and gives all of that back in refetching once archives are written to. It
also grows with the whole alliance. At 1,000 nodes and 100 million records a group's filters are about 7 MB, so all would be over
200 MB a node, which we could not fit on one machine to try. At 60 billion records they would be about 14 GB.

So a small alliance keeps everything up to 16 MiB, and from 256 members a node keeps only its group and filters under 32 KB.

Over wide-area round trips we ran only the kept side: 1,000 processes in three sites 80 to 200 ms apart. Rare words had a p50 of
228 ms and bay searches, which do not probe, 233 ms, both with the driver's own round trip. A probe goes to the nearest keeper of each
group, and with three sites one is always near.
