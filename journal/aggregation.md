# Counts by group

**Status: current.**

Analysts could not ask "how many by year" or "where do they cluster" without downloading every match. The aims were exact buckets
with a search's coverage, bounded memory at every node, and a bay's aggregation at no more than twice the cost of its count.

## Exact buckets from replies that are cut

An archive may have a million keywords or tiles, so its reply must be cut. Adding up each archive's largest buckets gives counts that are too low,
with nothing to show it. Three ways to stay exact were weighed; only the last was built.

| | rounds | fault |
| --- | --- | --- |
| Cut by the order of keys | 1 | Shows the keywords that begin with "a", not the common ones. |
| Show only the keys that every cut reply has | 1 | One archive with unique keywords hides everybody else's. |
| Choose the keys from the first replies, and ask the cut members again for those | 1, or 2 if some reply is cut | The choice may miss a key that is large in sum and small everywhere, so it is now [proved or marked](bugs/buckets-not-the-largest.md). |

The second reply replaces the first, count and all, so each archive's part comes from one snapshot. A member that fails the second ask is missing
altogether. Since a cut reply is only a hint, an owner may drop the smaller half of its buckets whenever it holds 40,000, and still find a common key that turns up late.

A grouping is a required field of the page in an ordinary search's ask. So queues, the reply cache, mirrors, hedging and `unsupported` needed no new code.
A request for the total or for archives alone has no grouping, and a member of an earlier release answers it.

## Cost

The walk that counts now also gathers each segment's matches as leaf masks, and each grouping goes through those afterwards.
`BenchmarkBay`, 57,513 matches among 400,000 records, in CPU ns a match, one run each on a machine with a load above 100:

| | first version | now | what changed |
| --- | --- | --- | --- |
| count | 2.4 | 3.7 | Nothing: this is the noise. |
| year | 26 | 8.9 | Ticks settle a leaf's years in two cache lines, where its entries take 22. |
| month | 41 | 34 | A table from day to period. With ticks too it took 41 to 47, for 13 comparisons of each leaf, so months do not use them. |
| tile, zoom 11 | 95 | 39–44 | The last 16 rows are remembered, and a locator bounds a footprint's centre more closely than its box. These were not timed apart. |
| instrument | 14 | 13 | |
| keyword | 37 | 23 | Postings are tested against an array by leaf, in place of a seek for each leaf. |

The wrong guess was that reading a short entry for each match would cost about what the count does. A count of a bay that has been asked for before
takes 64 docs at a time from the memo, and a repeated count is one lookup of a tally. No pass over the matches can be within twice that.
So a segment keeps its buckets as it keeps tallies, in up to a byte a doc, and takes off the docs deleted since.

Over HTTP (`experiments/aggregate/cost.py`, three bays of 816,000, 22,000 and 3,000 matches), as multiples of the count's CPU:

| | year | month | instrument | keyword | tile | all but month |
| --- | --- | --- | --- | --- | --- | --- |
| new, first version | 2.5 | 3.6 | 1.8 | 3.4 | 5.1 | 9.6 |
| new, now (two runs) | 1.4, 1.6 | 3.5, 4.0 | 1.9, 2.2 | 2.3, 2.6 | 2.8, 3.3 | 5.6, 6.6 |
| again, now | 0.9, 0.8 | 1.3, 1.2 | 0.9, 0.8 | 1.0, 0.8 | 1.0, 1.0 | 1.2, 1.0 |

**The target is met for repeated questions, small bays and years, and missed for a new question about a very large bay** by month, tile or keyword,
and at the margin by instrument. These are means over the three bays; the largest alone, which was not timed apart, must be worse.
The next step would be to keep counts in the tree's nodes, which changes the segment format. Nothing was measured at 1,000 nodes.

## The page

Density is asked for at the zoom of the view and only for a little more than the view, so a reply stays within a few thousand tiles.
The tiles are Web Mercator's because clients know them, though the page's projection is plain longitude and latitude; they are drawn as the rectangles that they are.
