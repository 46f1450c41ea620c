# The planner buys less

**Status:** current, but for change 3, which [hints](hints.md) replace.

## The problem

At the density of 60 billion records an ask costs 1 to 4 ms and reads the disk, and one with no floor reads about three times as much. A proof costs 12 µs.
The run at full size has three sites, and there the planner sent twice the least asks, two thirds of them with no floor.

**Method.** One alliance of `tidebench requests` was held in memory: 1,000 archives, 100 million abridged records of seed 7301, and a minute of writes.
Each variant of the planner was loaded into that process as a Go plugin, so a trial took 20 s in place of six minutes. It ran 2,000 first pages of `field` with no count, and 1,000 of `survey`.
Time is virtual, so the figures repeat exactly. Nothing is lost or slow there, and proofs of abridged tiers are about a quarter too short. All eight members of a group kept its layers.

| Network | Round trips |
| --- | --- |
| One site | 1 ms |
| Three sites | 80, 140 and 200 ms, with members dealt at random |
| Scattered | 30 to 360 ms for each pair |

**The limit** is the archives that every proof together leaves above the final floor: 10.3 asks for `field`, and 23.3 for `survey`. No order of asking can go lower.

## First, parts that can be tuned

Four stages each had an outbox, a count of open requests and a limit on a step's work. They now share `fanout`, and the three that gather an answer share the interface `collector`.
The estimates moved to the package `pacing`, with one struct of settings. All 9,000 searches sent the same requests at the same times as before.

## Each change by itself

Asks, and in brackets those with no floor; probes; KB of proofs; mean ms.

| Three sites | `field` | `survey` |
| --- | --- | --- |
| Before | 21.7 (14.5); 3.1; 58; 178 | 33.7 (22.8); 4.0; 72; 195 |
| 1. Prove further words before the first distant ask | 17.4 (11.4); 3.2; 62; 177 | 28.8 (18.5); 4.2; 82; 195 |
| 1, and 2: a smaller first wave where bounds are tight | 16.0 (9.9); 3.2; 62; 197 | 27.9 (17.5); 4.2; 82; 213 |
| 1, and 3: the floor before most proofs in an area | 17.4 (11.2); 3.5; 54; 183 | 28.9 (18.3); 4.4; 74; 201 |
| 1, and 4 as if every archive were large: asks priced by size | 16.6 (10.7); 3.7; 62; 173 | 28.0 (17.9); 5.1; 84; 192 |
| **All, at this size** | **16.1 (9.8); 3.5; 54; 204** | **28.2 (17.3); 4.4; 74; 218** |

| All, against before | `field` | `survey` |
| --- | --- | --- |
| One site: asks; KB of proofs | 13.1 to 13.2; 58 to 48 | 25.6 to 26.2; 76 to 60 |
| Scattered | Unchanged, at 26.0 asks. With large archives 24.6 | Unchanged, at 49.5. With large archives 47.7 |

1. **Further words were never proved.** Traces of single searches showed it. The second word's proofs were bought only between waves, and a distant member with a loose bound is due at 85 ms, before the first wave is back.
   So `pair` asked 141 for a least of 28, and `place` 159 for 56. They now ask 39 and 102. Whether a keeper is waited for goes by its own round trip, and no longer by the farthest target's.
2. A tight search had asked 2√n at once, and all of up to nine. It now asks 0.6 of that if a second round fits. That buys 8% of the asks for 20 ms of the mean. The p99 stays at 410 ms.
3. With over 128 targets in an area, the best 32 are proved first. The others are proved when a wave would reach them or they fall due, under the floor by then.
   At this size that saves about as much CPU in proofs as it adds in probes. It is kept for 60 billion, where `subject` leaves 381 eligible and a floor outranks all but 95 (modelled), and where a proof may read the disk.
4. An ask was priced at 200 µs, which is that of a small archive in memory. It now rises with the root of the records from 2 million, to five times at 50 million. The curve between those two measured ends is a guess.

## What failed

| Idea | Result |
| --- | --- |
| 3 with distant keepers too | Asks nearly doubled on the scattered network, from 26.0 to 48.8: the second round of proofs does not fit, so those put off are asked blind. It now needs near keepers |
| Near members in doubling waves, before any distant one (`experiments/waves/scouting.patch`) | 17.4 for 17.7 in `field`, but 30.0 for 28.9 in `survey`. A third of the archives seldom fill a page. Alone it was far worse, at 30.2, since it displaced the second word's proofs |
| One more proof when a target falls due | 18.4 alone, and nothing on top of 1. It stays only for the proofs that 3 puts off |
| A second word at once for each far keeper, in the same patch | 21.1 alone |
| 1 for searches with no word too | `pan` bought 81 KB of proofs for one ask less |
| A larger or smaller first wave for loose bounds; 16 or 48 proved first | Within 3% |

## What stands in the way

- **`SlowWork`.** At 350 ms in place of 450, `field` has 14.9 asks at three sites and 24.4 when scattered. But that time is what lets a slow machine or a cold disk answer, and these trials have neither. It should be tried at full size.
- **The limit itself.** `known`, `citation`, `topic` and `window` ask what the proofs leave, to within 3% at one site. An area with an end date asks 33 for 4 that match. Only entries that know more, such as [the periods of a record](periods.md), can lower those.
