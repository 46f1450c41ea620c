# One member with a buggy build

**Status: current in part.** Records are checked as described. The caps on statistics were [taken out](bugs/weights-not-of-one-index.md), and [swing](swing.md) replaced the reading of lag.

## The problem

The planner checked a member's records only so far that the page stayed valid JSON. We gave one member of the planner's test world a faulty build, at a09e045:

| It sends | What happened |
| --- | --- |
| `{"type":"Topology"}` with a high rank | It headed the page, marked `complete` |
| Statistics of one record with 2⁵² words, for a search that it could not match | The mean length overflowed what an ask may carry, so every honest archive failed the ask, and was listed as `error` |
| 3,000 replies that nobody asked for, each reporting 255 ms of lag | An idle planner took the network's lag to be 255 ms, where 60 refuses a search |

The last is also what an honest member does when it wakes from a pause and answers its backlog.

## Checking records

Each record of a page is parsed as its owner parsed it, and held against the query's plain meaning (`Query.Match`, `Page.Rank`), which the index is tested against too.
So an honest archive passes exactly when the index is right. The simulation fails any run in which one member blames another.

Only winners are checked, each once, and only when the planner is about to act on a page. That is before a floor is sent on, so false ranks cannot cost the others a round.

| `BenchmarkCheck`, records of 390 bytes, on a busy machine | µs a record | bytes allocated |
| --- | --- | --- |
| The old test of form, then the parse for stored bodies | 10.6 to 11.5 | 1,617 |
| **One pass that does both** | **5.0 to 5.4** | 799 |

A page of ten costs about 50 µs, a quarter of what one ask costs its two ends. The old test of form took 1.4 µs, and ran again at every merge.

The check must not make a search late. A step checks 1 MiB, and matching reads the clock as it goes ([why not count the work](bugs/page-check-ignored-deadline.md)).
At first a search checked only boxes after 4 million edges, which let a wrong record pass. Now a record that would take too long makes its sender missing as `timeout`,
without blame. Its owner did the same work, so a longer deadline cures both.

## Statistics

The caps in this section have since been taken out, because they changed the pages of honest alliances; [that entry](bugs/weights-not-of-one-index.md) has the reasons.
What is left is that a report which is impossible, or contradicts its sender's manifest, has no part in the weights.

Exact weights and safe ones conflict: an archive that holds 99% of the records should decide the weights, and a liar claims the same.

| Option | Why not |
| --- | --- |
| Ask only eligible members | Simplest, and halves the requests. But planners differ in whom they can rule out, so the same search in an alliance of five would be ordered differently at each node |
| Nobody counts for more than the rest together | An archive of a million records beside one of ten is scaled down to ten. BM25's smoothing then gives all its rare words the same weight |
| Drop a report that disagrees with its sender's manifest | Manifests lag a bulk load by seconds, so the first searches after one would have no weights |
| **Cap a bystander at the rest together in each figure; let an eligible member also count for twice its manifest's size** | Chosen |

A bystander can then move a word's weight by at most ln 2, and the mean length by a factor of two. These options were reasoned through and not measured.

That left an eligible member whose manifest tells the same lie. It could make a word of weight 6.2 weigh nothing. No size can be verified, so `sway.go` bounds the effect instead.

| Option | Why not |
| --- | --- |
| Cap its share of the records at a half | It can still claim that half of all records hold a rare word: 6.2 becomes 0.7 |
| Stay within a factor of 2 of the weight without each member | Without the largest honest archive, a tiny liar is all that is left, so the liar sets the bound |
| **Stay within a factor of 2 of the range of weights without that member and any one other** | Chosen. A liar has no part in its own range, and only widens the others |

The price is that an honest archive which alone doubles or halves a weight is held back too. We made archives of six real files (6,700 records), and ran 1,000 searches of two words
drawn from one record, against one index of them all. One archive for each file is the worst case, since they hardly share a subject.

| Archives | Searches with a changed weight | Same first ten, in order | Records shared, of ten |
| --- | --: | --: | --: |
| 6 | 391 | 983 | 9.95 |
| 24 | 0 | 1,000 | 10 |

Two side doors showed in the tests. The cap on a report's mean length was a multiple of the others' mean, which a huge liar with empty records pulled to 1. It now follows the longest of them.
And a huge manifest of a member that did not reply scaled up the sample that stood for it. The largest member of a set now stands only for itself.

The planner also waited half its deadline for a paused bystander's statistics. It now waits 100 ms past the round trip.

## Lag

Counting only awaited replies is not enough: in an alliance of three, one member that is asked gives a third of the readings. Capping each report at the highest
that another member has lately made is not enough either, since two members that wake together confirm each other thousands of times. So we do both.
The same test keeps a member from filling a search's inbox, which used to hold 65,536 replies from anyone and drop the rest.

On 80 real nodes with 8 cores we paused one member for 4 s, and then three for 12 s, under 400 searches a second that needed them and 400 that did not. All 14,400 of the latter were complete,
both before and after 1cdc779 changed admission. After the three woke, their p99 was 220 ms before that change and 14 ms with it.
