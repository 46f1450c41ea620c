# A yardstick with the traits of real collections

**Status: current.**

## The problem

On the standard corpus, with 1,000 nodes and 100 million records, a09e045 asked 37 nodes a search. On traffic modelled on real
collections it asked about 150, of which about 50 held a match. Work tuned on the standard corpus would have fixed the wrong things.
The aim was a generated corpus and mix, `field`, on which a09e045 asks 130 to 170 nodes with 40 to 60 holders.

No number in it comes from a real query log. They are guesses at what is plausible, held against an earlier model's figures by kind of search:
110 asks for a word, a bay and a first year, 440 for a place name and a subject word, 890 for the latest records, and 300 to 400 for phrases and pairs of rare words.

## How it is built

Every record is still a pure function of the seed, so the oracle needs no storage. It scans 100 million records in 35 s on 8 cores.

- **Subjects are ranks of the shared vocabulary**, interleaved from rank 400 to 5,200. "Occasional in nearly every archive" then comes from Zipf's law with no further code.
- **Place names lie outside it.** As ranks near 5,000 every archive would hold every name, and near 200,000 small corpora would take them for rare words. Neither was built.
- **Limits, counts and writes follow the corpus**, and not the mix. `--mix subject` on the field corpus thus has the field's limits and writes.
- **The standard corpus is unchanged, byte for byte.** Its fingerprint was taken before the work began.

## Calibration

a09e045, 1,000 processes on 12 machines of 8 cores, 100 million records, five written records a search. Each column is one run of 4,000 to 6,000 searches.
The first three share a tuning seed. The last is a new seed, run after the freeze.

| nodes asked | first try | fame; half of the bays famous | three in four famous | frozen, seed 7 |
| --- | --: | --: | --: | --: |
| `subject`: word, bay, since | 36 | 68 | 81 | 82 |
| `place` | 291 | 432 | 517 | 472 |
| `pan` | 97 | 125 | 158 | 140 |
| `known` | 651 | 639 | 673 | 630 |
| `latest` | 965 | 959 | 955 | 955 |
| `pair` | 522 | 512 | 492 | 452 |
| a phrase | 9 | 539 | 608 | 530 |
| `rare` | 2.8 | 2.7 | 2.5 | 2.6 |
| **all** | **109** | **132** | **152** | **150.4** |
| holders | 43 | 48 | not checked | 50.6 |

**The wrong guess: that the rate of mistakes is what matters.** The first try had every trait at its intended rate, and a bay query asked only 36 nodes.
Most mistakes land where nobody searches: a lost sign or swapped axes put a record inland or at sea. Namesakes were spread over 4,333 bays, and so were the searches, so the two seldom met.
What was missing is that the same few places are famous to everybody. A geocoder picks the best-known namesake, authors cite well-known places, and analysts search them.
With one Zipf law of fame behind all three, and no more mistakes than before, the query asked 68. The three were changed together, so their separate gains are unknown.

The share of bays that analysts choose by fame is the one number that was fitted to the total: a half gave 132, and three quarters 152.

Two more changes went in with fame, in opposite directions:

- The standard `phrase` nearly always has a word that a few records hold, and asks 9 nodes. That is too kind. `quote` leaves labels out and asks over 500; it is 1% where `phrase` was 2%.
- `known` was 4% of the searches, and alone 26 asks of the mean. In the model, bounding searches with an end date saves only 7, so it was halved. This makes later work look better, and the first change makes it look worse.

**What still differs from the model.** `subject` asks 82 where the model asks 110, and the searches with no area ask more. `known`, `pair` and `quote` are 4% of the searches and 22 of the asks.
Where they have fewer matches than their limit, no bound can spare an archive, so they put a floor under any design's requests.

## a09e045 on field

Seed 7, at 200 searches a second, starting 30 s after the load. None of 7,750 checked answers was wrong.

| | asks, no count | asks, count | probes | holders |
| --- | --: | --: | --: | --: |
| `subject` | 80.8 | 90.2 | 1.0 | 11.7 |
| `place` | 478 | 409 | 4.4 | 45 |
| `latest` | 950 | 976 | 0 | 951 |
| `rare` | 2.6 | 2.0 | 3.9 | 1.9 |
| `pan` | 140 | 136 | 0 | 144 |
| `known` | 619 | 759 | 2.7 | 30 |
| all | 148.8 | 163.6 | 1.4 | 50.6 |

That is **151.9 requests a search, and 150.2 with no count**. Holders and probes are of a sample, and the count column has few searches of each kind.

With 20 nodes killed under load, and the same 2,360 searches sent from 33 s later:

| % complete, by draw | 1 | 2 | 3 | 4 | 5 | mean |
| --- | --: | --: | --: | --: | --: | --: |
| all | 5.6 | 10.2 | 21.0 | 11.0 | 14.6 | **12.5** |
| `subject` | 7.1 | 12.3 | 25.9 | 13.9 | 17.6 | 15.4 |
| `rare` | 0 | 0 | 0 | 0 | 0 | 0 |
| ideal: none of the 20 was eligible while up | 34.2 | 33.6 | 52.3 | 45.1 | 42.3 | 41.5 |
| of the ideal's searches | 17.7 | 33.2 | 44.6 | 26.2 | 35.2 | 31.4 |

The earlier traffic gave 4% complete, and its model an ideal of 22%, so `field` is kinder to an outage. A likely cause is its skew: the mean of asks comes from a few famous bays, and many searches ask few nodes.
Draws differ fourfold, so five give only a rough mean.

The ideal used to be worked out from who holds a record in the bay. That suits only bay queries, and no planner that knows words.
It is now read from a run of the same searches with every node up.

## Loading

a09e045, 200 nodes on 8 cores of a busy machine, 4 million records:

| archives at a time | records a second | for each CPU second of the nodes |
| --- | --: | --: |
| 3, with 4 requests each (the default), twice | 90,000; 88,900 | 12,900; 12,700 |
| all, with 200 requests in flight | 58,200 | 8,600 |
| all, with 16 in flight | 44,800 | 6,700 |

On the 12 machines, 100 million records took 173 s. Two archives at a time with 6 requests each were no faster than three with 4.

## Counting in one process

`sim.TestMeasureField` runs the real members on the same traffic. With 1,000 members and 10 million records it took 5 minutes and 37 GB, since every disk and every view is in memory.
It is quick with 200 members, but no substitute for processes at full size.
