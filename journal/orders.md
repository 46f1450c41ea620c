# Other orders and figures

**Status: current.**

"The ten nearest", "the ten largest" and "the mean depth by month" each needed a full export.

## Choices

None of the alternatives was built, so they have no numbers.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How do numbers and times share a rank of 64 bits? | The lowest 64 exponents of a float are given up, which leaves room for every microsecond. Planners, floors and cursors work as before | A wider rank would cost every search. A type in the request would fail where archives disagree |
| What bounds an archive? | Its census's bins for a property, and its cells for a distance, for each audience of the reader | Closer bounds need a new format of manifest |
| Whose sine? | A series of our own, with no fused products. A planner rejects a member whose rank differs from its own by one bit | `math.Sin` depends on the CPU, and rounding to metres only makes a difference rarer |
| How does an index rank? | It gathers matches as a count does. It then descends the tree nearest first, or reads each column from its best end | Ranking within the walk would skip more, but adds branches to every search's innermost loops |
| Where do stats travel? | Beside a table's buckets. The planner adds them up only at the end, since a least value cannot be taken off a sum when a member drops out | In each bucket, which doubles the memory of plain counts |

A wrong guess: that a column lists a doc once for each value. It lists it once for each use, but a bitmap cannot, so `[7, 7]` counted once or twice.
The comparison with a scan found it, and stats now take a list's distinct numbers.

## Cost

`go test ./internal/storage/index -run '^$' -bench ByValue -benchtime 3x -filtered 10000000` times the index alone. Set `GOMEMLIMIT=7500MiB`, or it takes over 10 GB.
These are milliseconds of CPU over ten million records, from one run on a busy machine. Pages have ten records.

| | All match | `mag > 3`, about 1% |
| --- | ---: | ---: |
| Newest first, and a count, for scale | 0.2, 3 | 1, 20 |
| `distance` | 71 | 16 |
| `-depth`, `+updated` | 33, 40 | 34, 42 |
| `+mag`, where a tenth tie for first | 475 | 125 |
| A property that none has | 2,216 | 194 |
| Counts by a property of 6 values | 117 | 22 |
| Of 5,000 values | 1,341 | 631 |
| Of a value for each record | 17,030 | 1,147 |
| Stats of `depth` | 2,178 | 761 |
| The same by month | 5,018 | 1,496 |

So at this size stats, and counts of many values, need more than the default deadline. An earlier run, which was cut short, gave 622 and 441 for 5,000 values.

Existing counts, in `BenchmarkBay` with 100,000 records, were timed alternately three times. Noise hides any difference under about a fifth. In nanoseconds a match:

| | count | year | month | tile | instrument | keyword |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.27–0.34 | 11–16 | 37–46 | 51–77 | 12–18 | 18–26 |
| After | 0.21–0.26 | 9–11 | 34–65 | 52–88 | 13–16 | 21–32 |

## Left open

- A head asks all its shelves that may match at once. Their segments' boxes could order waves by distance.
- Ties are broken by reading each id, so an order by a property that no record has reads them all.
- A deep page goes through all better values again, so a large export in these orders takes quadratic time.
- Counts by a property are not cached, and go through every distinct value in each block that has a match.
- Each grouping reads the stats' column anew, so stats by month read it twice.
- The map offers none of this.
