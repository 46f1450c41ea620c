# One reading for each column

**Status: current.**

## The problem

Version 0.2.0 read each cell by itself. Twelve small files showed it storing a wrong time or place with exit code 0: `71.63` under
`Longitude (°W)` went to Asia, `25112019` became October 1970, and `-9999` became the last evening of 1969. In each, the evidence was in the
file: in the header, in the next column, or in the column's other values. A search for `diesel` also found 551 of the 671 rows of a NOAA file that say it.

## What we built

A column now gets one reading, from four sources. A flag comes first, then the header with its row of units, then neighbouring columns, then the values.
Where two readings remain, the row is refused with the flag that settles it.

Numbers show the method. Each is tried against 16 formats of digits (`YYYYMMDD`, `DDMMYY`, ...), and a large one that fits none is a count since 1970.
The column is then one of counts or one of dates, by its majority. A count fits `YYYYMMDDhh` by chance about once in a hundred, so a column of them is never
taken for dates, and one such value among counts stays a count. Of several formats, only those that fit all the column's dates of that width remain.

## Ids made the design

A row with no id gets a hash of its values, and the hash takes its time as an instant. So mending the reader would have changed the ids of
just the rows that it mends, and the import that should repair an archive would have doubled it.

| option | outcome |
| --- | --- |
| mend `when.Reader` | New ids for misread rows: the wrong record stays beside the right one. Not built. |
| hash the text of the time | New ids for every row. Not built. |
| keep `Reader` as the reading of a lone cell, and put `when.Column` over it (chosen) | The hash still uses the lone reading, right or wrong. It needs only to be stable. |

We checked this against the 0.2.0 program with 700 generated files, in 22 spellings of a time, of 1 to 60 rows, with and without flags. Of 10,779 rows
that both programs loaded, none changed its id. The nine public files give the same records as before, but for the marks. An end column that is blank in the first
1,000 rows is now read, but stays out of the hash's times for the same reason.

The same run compared each record with the time it was made from. It found one misread, `8123386000` as seconds in a column of three counts of
milliseconds, now mended. It also found the one form that we now refuse and that 0.2.0 often read right: `28-04-05`, where nothing shows whether the year is first or last.

## The cost of all the values

Evidence from the whole file needs a pass before the conversion, on one core. It is made only when a value has two readings.
The first version made it for every number. Now a number that is like those of the first 1,000 rows is read at once.

Dry runs on 4 cores of a shared, busy machine, as seconds and seconds of CPU. The middle column is one run, and the others are medians of three.

| file | 0.2.0 | a pass for every number | chosen |
| --- | --- | --- | --- |
| 300,000 spill reports, 199 MB | 0.9, 2.9 | 1.2, 3.7 | 0.9, 3.1 |
| 700,000 short rows, seconds since 1970 | 1.4, 4.5 | 3.2, 6.9 | 1.5, 4.9 |
| the same, `20230402` | 1.6, 5.1 | 3.3, 7.7 | 1.6, 5.5 |
| the same, `04/02/2023` | 2.5, 5.8 | 3.1, 7.0 | 3.0, 7.0 |

The last file always needed the pass, which now also looks at the coordinates. Into one node, the spill reports took 3.6 s with 0.2.0 and 4.3 s now, one run each.
The node's CPU went from 12.6 s to 15.6 s, but it is 15.2 s with `--text description`, so the marks are little of that; the node has changed in other ways too. The marks add 6% to the disk.

## Marking text

We could have joined every column into the description. That changes what users see, and lets a phrase run from one column into the next.
A list of names in `tidewater:text` leaves the record as it was. The list depends only on each property's name and value, and not on the part
that it plays in the layout. Otherwise an export, whose title is now in `title`, would come back with other marks. Numbers, dates and
zone columns are left out: with `America/New_York` marked, "new york" would find a whole file.

## Wrong guesses

- We expected the listed cases to be the hard part. About fifty more inputs, written to beat the first version, found 16 silent misreads, most of them
  further spellings of a header (`lat_sign`, `N or S`, `DATETIMEUTC`). A vocabulary is never whole. Where it can, a rule therefore rests on the values: a column is
  one of hemispheres because it holds `N` and `S`. A header in another language is still not understood.
- Taking hyphens between degrees and minutes made `122.35-` positive, where it had been refused. Writing a sample again in 71 ways caught that.
- `tidewater:text` ends in "text", so the rule that finds a description took it for one when an export was imported.
- Any longitude from 180 to 360 looked safe to wrap. But `200` among `20` and `21` is a slip, so the column must show that it runs to 360.
