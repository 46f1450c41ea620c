# Sending each version's keys, or leaving fresh records open

**Status: current.**

## The trade-off

Every live archive is busy, so it always has records that no fold has taken in. Either each version sends their keys to the keepers as a [fresh tier](words-by-place.md),
or they stay **open**: any word may be in them, at the times of their cells, until the next fold. The first costs CPU and messages with every write, and the second costs asks with every search.
We had chosen by arithmetic. `experiments/fresh/open.patch` builds the other side, which still folds about once a minute.

## Requests, at 1,000 nodes

100 million `field` records after ten minutes of 10,000 a second, seed 5521, at d5b47b8. Times are virtual, so they count round trips and no CPU.

```sh
tidebench requests --records 100000000 --seed 5521    # and with --sites, for round trips of 80 to 200 ms
```

| | **Send** | Leave open |
| --- | --: | --: |
| One site: requests a search; with no count | 31.5; 25.1 | 54.3; 48.7 |
| Three sites: requests with no count | 28.5 | 52.0 |
| Three sites: p50, p99 ms | 201, 403 | 201, 423 |
| One site: asks for `subject`; for `place` | 9.3; 121 | 12.6; 336 |
| Three sites: the p50 of `place`, ms | 283 | 403 |
| Proofs for each search, KB | 256 | 192 |
| Layers that a node receives, KB/s | 36.0 | 22.3 |

An open archive has no [spans](spans.md) to rule it out by, so the searches with no area ask every busy archive that has their words. Round trips do not change the choice:
fresh layers travel ahead of their version, and no search waits for them.

## CPU, on 260 processes

`experiments/fresh/run.sh` on one virtual machine of 8 cores with no added delay: 5 million records, 2,600 more each second, and then 520 searches a second too. Each cell has two runs, at f81b04b and at 7678926.
The host was noisier in the second pair, so compare only within a pair.

| | **Send** | Leave open | 1a33730, which sends (one run, with the first pair) |
| --- | --: | --: | --: |
| Cores for the writes alone | 2.34, 2.48 | 1.80, 2.11 | 2.12 |
| Cores with the searches | 3.64, 3.94 | 3.74, 4.16 | 3.92 |
| Requests a search | 9.4, 8.5 | 14.4, 13.7 | 14.5 |

Sending costs 140 to 210 µs for each written record, and saves 5 requests a search at this size. At five records a search it already wins, by 3 to 5%.
At 1,000 nodes it saves 23 requests, or 4.6 ms a search at 200 µs each, against about 1 ms for its five records if a record costs the same there. Leaving records open would win only above some 25 records a search.

**Wrong guess: that sending is a small part of a write.** It is 15 to 23% of all the CPU that writes take, witnesses included.
