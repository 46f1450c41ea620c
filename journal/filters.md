# Property filters

**Status: current.**

Analysts could not ask for earthquakes above magnitude 4 without downloading everything. The targets were 50 ms for a selective filter over 10 million records,
no cost for records without further properties, and manifests that rule archives out. All figures are CPU time on a busy 32-core AMD EPYC, from one or two runs.

## Three values in a tree of two

CQL2 has NULL, and the query tree has not. A third value in `Match`, the index's masks and the probe would have touched all three. Instead `cql2` asks each node for
one of two queries: where it is TRUE, or where it is FALSE. `NOT` swaps them, and a comparison is FALSE where the property has a value of that kind and fails the test.
So `mag <> 1` needs `mag`, and the probe rules archives out by it though "NOT knows nothing".

Every comparison is then one thing, a set of ranges over values whose bytes sort (`property.Test`). The record, the column and the manifest each answer only that.

The first version compared a number only with JSON numbers. On real files that missed matches without a word: NAIP has `"naip:year": "2022"`, and NOAA's storm events a length of `.5`,
which the importer keeps as text. A string of digits now has the number as a second value, as a date has its time. Literals are not cast, or `code = '007'` would find `"7"`.

## Columns

Reading bodies takes 2.2 s a million records, which is what a segment without columns costs. These layouts were weighed on paper, and only the last was built:

| layout | against it |
| --- | --- |
| Values as terms | A range is thousands of posting lists, all gathered before the area or the page can rule anything out |
| A code for each doc, and a dictionary | Sparse properties and lists each need a second layout |
| For each 16,384 docs, sorted values with their docs | Testing one doc costs its whole block |

In the last, a range's docs lie together, sparse properties and lists are no special case, blocks load only when the walk reaches them, and a merge holds one block for each input.
The times at 10 million are [below](#times-at-ten-million). About 8 ms of each count is the walk over 156,000 leaves, since a lazy test cannot say how few docs it has.

| change | before | after |
| --- | --- | --- |
| Columns: `mag > 5` with a count, a million records | about 2,200 ms, as for a title | 0.3 ms |
| Whole words of a title looked up first: `title = 'none'`, a million | 2,200 ms | under 1 ms |
| Folding case on the stack: `CASEI(station) = 'st0042'` with a count, a million | 30 ms | 16 ms |
| Several datetimes settled by sort times: the slowest of 886 filters on 12 nodes with 600,000 records | 588 ms | 46 ms |

Still slow: a pattern that starts with `%` over distinct strings (85 ns each), and the same on a title.

Ingest, in segments of 25,000 records (`BenchmarkColumns`). The noise between runs is 10%, so the shares are from profiles.

| | bytes a record, without / with columns | parse and write, µs | share of columns; of the census | merge, µs |
| --- | --- | --- | --- | --- |
| No further properties | 360.7 / 360.9 | 30–33 / 32–33 | 0.4%; none | 9.9 / 10.6, none of it in columns by the profile |
| Six properties, three of them nearly unique | 401.6 / 456.4 | 38 / 44–50 | 14%, and more to encode them; 7% | 12.4–13.1 / 13.2–16.5 |

The 0.2 bytes mark the tenth of the records whose `datetime` is null. With that, a test of `datetime` is settled by the rows' sort times. The parser notes whether a record
has any further property, so the others are not read again. Those that have are read three times: for the manifest, the segment's summary and its columns.

## Times at ten million

One core of a busy AMD EPYC, 10 million records in memory with six properties that follow neither place nor time
(`go test ./internal/storage/index -run - -bench 'Filter$' -filtered 10000000`):

| Filter | Matches | First page | With a count |
| --- | --- | --- | --- |
| `mag > 5` | 895 | 1 ms | 12 ms |
| `code = 'us00c0ffee'` | 0 | 17 ms | 13 ms |
| `depth > 1 AND type = 'sonic boom' AND mag > 2` | 43 | 27 ms | 39 ms |
| `NOT mag <= 5` | 895 | 7 ms | 49 ms |
| `mag > 1.5` | 2.8 million | 0.5 ms | 15 ms |
| `code LIKE '%c0ffee%'`, where every `code` differs | 2 | 920 ms | 860 ms |

## The census

A summary lists 128 properties with their types, a range for each kind of value, and up to 32 hashes of strings. An archive with none sends no part at all.
Ranges are cut to the first bytes of a value, so a counter changes the part 16 times each time that it doubles. Three properties take under 80 bytes.

Cutting a census short is safe only if no union can list a property that one part left out. All keep the first names of one fixed order, which ensures that.

Of six planted faults, `TestNoMatchIsEliminated` first caught four. It missed ignoring the cut, and not publishing a changed census: its archives were too narrow, and each
write also widened a cell. It now rewrites a record with nothing new but properties, sometimes 150 of them, and catches all six.

The kit's `measured` corpus checks the whole path against a scan that shares no code with the node. On 12 nodes under writes, none of 886 answers was wrong, nor of 1,212 with
a node stopped. A filter alone left 6.4 archives eligible, of which 5.2 held a match.

## GDAL

GDAL sends a comparison on any date column as `datetime=`, unless the API offers one of two early filter languages. So we offer [the one in which it sends no unlisted column](bugs/gdal-sent-is-null.md), and list none.
That mends dates, and `-where "mag > 4"` over 400,000 records takes 0.2 s. It also wakes two faults of GDAL 3.13.3 that no server can see, both reproduced:

- `id = 'a' OR id = 'b'` fetches only `b`.
- `NOT (a AND b)` is sent as `NOT a` if it cannot send `b`: 461 rows of 745.

We tried refusing GDAL's `NOT`, except in `IS NOT NULL`, with a message that gave a form which GDAL tests itself (bce4e0e), and took it back. It failed `NOT LIKE`, `NOT BETWEEN` and `NOT (a = 1)`,
which had been answered rightly, and still let `NOT (a IS NULL AND b)` through. A cut condition and a whole one are the same bytes, and GDAL tests rows again only if it left something out, so no one reply is right for both.
By its source, its third language, `json-filter-expr`, has both faults too. The request for one record is one that the API must answer.

Listing no names would nearly end the second, and make every `-where` a download of the whole alliance. Declaring dates as strings was not tried: by GDAL's source it would respell them.

Both faults were later avoided, by listing no names after all: see [bugs/gdal-got-too-few-rows.md](bugs/gdal-got-too-few-rows.md).

Two guesses were wrong. GDAL refuses queryables served as `application/schema+json`, since it asks for JSON, and then filters by itself with right results, so only a test of
where the filter ran showed it. And its schema reader takes `integer` for 32 bits.
