# A busy archive on a thin line

**Status: current.**

## The problem

One of eight members has a geostationary line, with 0.25 Mbit/s up, and takes five writes a second. No search can wait for it, so each must rule it out. Only about one in ten did.

The plan was a round of witnessing at most every 2 s. That gave 87 to 92%, and lost up to 15% of the writes, whose 3 s then ran out.
Counting the bytes by purpose showed the rest. Of the 4 MB that the line carries in such a run, word filters took 1.7 MB, since a small alliance sends each to every member. Its beats were never late: the planner lacked the filters.

## The changes

1. **Rounds get a quarter of the uplink,** by the bytes that they sent, and wait 2 s at most. A lone write never waits, and the wait does not count against a write's 3 s.
   The link's estimate of the rate climbs while the line has room, tenfold in one run, so the lowest is kept for a minute.
2. **A reply is awaited for as long as the line needs.** A witness's usual time was capped at 1 s, below the round trip, so a pair sent 690 Appends where 440 would do. With the filters cured, that alone took a pair from 4 to 36% to over 90%.
3. **A filter leaves once,** through the keeper that passes it on, as in a large alliance.

| Searches complete, and writes acknowledged, in percent | No mirror | Paired, with its mirror down |
| --- | --- | --- |
| Neither | 6 to 13, 88 to 100 | 0 to 8, 15 to 25 |
| Change 3 alone | 9 to 42, 100 | 0 to 3, 19 to 22 |
| Changes 1 and 2 alone | 87 to 91, 95 to 100 | 19 to 38, 94 to 100 |
| All | 99 to 100, 99 to 100 | 89 to 98, 98 to 100 |

These are of the simulation over packets: 450 searches and 600 writes, on four seeds, or eight in the last row, that were not tuned to. None is of a real line.

## What is left

A pair's rounds carry its entries to six witnesses, which takes a third of this line by itself. With 60 words in each record its writes still fail. A mirror that leads is not paced.
