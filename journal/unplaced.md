# Records with no position

**Status: current.**

**The problem.** 90% of NOAA's storm events name a zone and have no coordinates. A search of a bay left them out, and called itself complete.

## The count

It is a second search, for the same conditions with "touches no part of the world" in place of the area. Members of 0.5.0 answer that.

| question | chosen | why not the other |
| --- | --- | --- |
| Ruling archives out | The cells, which have always covered such records by a cell far north of the pole | We had planned a flag in the manifest. The cell has times too, and 0.5.0 publishes it. `geometry IS NULL` gains by it as well |
| One search or two | Two at once, whose coverage is joined | One ask for both would be new to 0.5.0, and no archive could be outranked |
| An archive that answers only one | Its count is dropped, or the page is fetched again without it | A partial page must be exact over the archives that are not missing. To leave time for that, the count has two thirds of the deadline if a partial answer is allowed |
| The map and `search` | A request of their own | An archive far from the bay would otherwise make its answer partial |

A joined `ruled_out` is right in its sum. The archives that only the count needs are taken from `area` first, whatever ruled them out.

In two archives with 8 million generated records, 105,491 of them unplaced, three searches of a bay took 8 to 14 ms with the count, 1.3 to 1.6 ms once it was cached, and 1.4 to 1.7 ms without. It was not timed among 1,000.

**A wrong guess.** The map first listed these records by `NOT S_INTERSECTS(geometry, BBOX(...))`. In CQL2 that is neither true nor false for them, so it found none.

## Places by name

A row gets its place's exact outline, and is refused if that is over 256 KiB. A hull or a box would make it match a neighbouring bay, and a simpler outline would lose matches, so simplifying is left to the owner.
A followed source cannot name places yet.
