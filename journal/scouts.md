# Scouts: a floor for the page before most archives are asked

**Status: superseded** by [outranking](outranking.md).

## The problem

The heavy mix passed 1,400 searches a second, against a target of 2,000. We gave the planner in `experiments/elimination` (at a09e045) the true newest matches of
each archive, and counted what it asks for. A wide search asked 58 archives, which found and sent 556 sort keys for a page of 20, and then asked 2.9 of them again.
A sea took 3,177 keys and 8.1 second asks. Every archive fills a page of its own because it cannot know how new the others' records are.

Not asking the archives that cannot reach the page is ruled out: a complete answer is one that every eligible member gave. But they can be told where to stop.

## The design

Four targets go first, as scouts, and send whole pages. If those fill a page, its last rank is a floor. The rest are asked for what ranks at or above it, with the records.
An owner starts its search with the floor that it would otherwise have to find, and most have nothing above it. Counts ignore the floor.

**The floor rests only on sound records that the planner already has.** Their owners are then never asked again, so they cannot fail later and leave a hole below the floor. The first draft
took the floor from sort keys, and needed a path to ask everyone again when a scout died between its rounds. That path is gone, with the case.

The rest wait at most 20 ms beyond the round trip and the lag, so a paused scout costs little. With fewer than 20 targets, or any beyond 30 ms, nobody waits:
the scouts still send whole pages, which alone removes nearly all of a bay's second asks.

## Choosing the scouts

Seed 1, 100 million records: second asks, keys and records for each search. In these trials the rest waited from 24 targets on, and sent up to 8 records.

| scouts | wide | sea | everywhere |
| --- | --- | --- | --- |
| none, as in 0.1.0 | 2.9, 556, 77 | 8.1, 3,177, 36 | 18.4, 20,348, 57 |
| the four with most records | 0.7, 178, 107 | 0.1, 415, 238 | 0.0, 181, 181 |
| of those that were written to lately | 0.6, 169, 104 | 0.1, 399, 233 | 0.0, 173, 173 |
| and by records over the root of their cells | 0.3, 101, 75 | 0.1, 224, 154 | 0.0, 173, 173 |
| **and by records a cell** | **0.3, 91, 73** | **0.0, 100, 94** | **0.0, 173, 173** |
| the same, three | 0.4, 87, 64 | 0.1, 112, 92 | 0.0, 166, 166 |
| the same, five | 0.3, 100, 83 | 0.0, 107, 107 | 0.0, 181, 181 |

**Wrong guess: the largest archives have the newest records.** In an area the largest are worldwide ones with a few strays there. Records a cell tells a harbor office from those.
A poor choice costs bytes and never an answer. So that a low floor cannot bring in thousands of large records, the rest are asked for 1,024 between them, or one each.

## Result

As built, on seed 77: a wide search takes 0.1 second asks and 87 keys, a sea 0.4 and 148, and everywhere 0.6 and 194. The standard mix takes 0.1 second asks, where it took 1.1.

On real processes we had only 100 nodes with 4 million records, on shared cores, with da39d5b and c2002d8 taking turns. CPU a search, in ms:

| | before | after |
| --- | --- | --- |
| four seas to one everywhere, 37 asked | 10.9, 10.5 | 9.3, 9.4 |
| everywhere, 100 asked | 19.8, 18.4 | 17.4, 18.9 |
| heavy, 8 asked, so nobody waits | 3.02, 2.89, 3.23 | 2.87, 2.88, 2.95 |
| the same in two earlier pairs, with ten times the writes at half the rate | 3.08, 3.91 | 3.61, 4.09 |

Only the first row is clear of the noise. Archives of 40,000 records have little search to save, and most of an ask is its two messages, which scouts do not touch.

In a later system-wide profile of the heavy mix on 1,000 processes with 100 million records, a search asked 75 archives and took 14.5 ms of CPU with its writes, on 19 cores. At that cost
2,000 a second need 29. The planner's own work, beyond sending, was under 5% of it and searching indexes 12%. Sending messages alone was 23%. So what is left is the cost of a message.
Looking up each search's box in the cache of outlines, where it never was, took 0.45%. Boxes now pass that cache by.
