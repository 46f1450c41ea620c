# Importing files that people made

**Status: current.**

The importer meets files that we have never seen, and its worst failure is a record that is silently wrong or silently gone.
Each decision below was judged by that first, and by convenience second.

## A CSV reader of our own

The NOAA storm export has 205 events, of which 24 are not valid CSV. We expected all 24 to have undoubled quotes. Only 15 do;
12, three of those among them, have an unquoted `AWOS,ASOS,MESONET,ETC`, and so three cells too many. Most run over many lines.

| option | on that file | on a quote that is never closed |
| --- | --- | --- |
| `encoding/csv`, strict | 181 rows and 139 errors, since it reads the rest of each bad row as more rows | takes the following rows up to the next quote, and cannot go back |
| `encoding/csv`, `LazyQuotes` | 193 rows and 12 errors | joins two rows into one, which can have the right number of cells and be loaded |
| one line, one row | breaks every narrative that has a line break | fine |
| ours: strict first; on failure, stop before the next line that starts a row | 181 rows, and 24 errors with their ranges of lines | costs that row only |

"Starts a row" looks only at the number of cells. It does not ask that the date parse: a line wrongly
taken for a start is listed as one more bad row, while a start that is missed hides a row inside its neighbour's error.
Two fuzz tests hold the reader in place: whatever `encoding/csv` accepts, ours reads the same, and no bytes put between good rows change those rows.

The reader could take stray quotes as text by itself, but `"a "b", c"` has two readings, so that takes `--loose-quotes`. Two limits remain. A
stray quote at the very end of a line closes its cell, and the rest of the row is then listed as a second bad row. And two errors that
happen to form valid CSV cannot be told from a cell with line breaks.

JSON has the same shape of problem: `json.Decoder` stops for good at one `NaN`. We match brackets to find each feature, and let the library judge it.

## Ids for rows that have none

| id from | fails when |
| --- | --- |
| file name and line | a row is inserted or the sheet is sorted: records overwrite each other |
| time, place and title | two samples differ only in a measured value: across files, one silently replaces the other |
| the row's text (first version, ae2b93a) | a spreadsheet saves the file again |
| the row's values (chosen) | a cell is edited or a column is added: the old record stays beside the new |

We found the third failure by writing a sample again in 66 ways. Twelve changed its ids, among them decimal commas, upper-case headers and another spelling
of the same time. That matters because our own advice is to mend the bad rows and import again, and people mend them in Excel. The hash now takes
times as instants, decimals in one spelling and names in lower case. The failure that remains leaves a visible copy, and loses nothing.

Repeated ids must be reported in a file of any size, so the ids seen are kept as 88-bit hashes in a table that moves to a mapped temporary
file above 4 MiB. Since no id is then sent twice, batches can be written in parallel and retried in any order.

## Day and month

The first rows are not enough: a log that starts on 1 February stays ambiguous for twelve days, and a file that two people filled in may show both orders. So the first
ambiguous date triggers one pass over the whole file, before that row is converted. Files of ISO dates never pay for it. On 700,000 short rows it
took 9% of the CPU time. If the file shows both orders or neither, we ask.

A bare date becomes the whole day rather than midnight, since otherwise a search for that afternoon would miss it.

## The dates of catalogues

The samples are all from instruments and incident logs. A list of ten rows written as an archivist dates things lost six: `1914-1918`, `1920s`,
`c. 1920`, `[1923?]`, `n.d.` and `Spring 1950`. All but the last are now read, since a season depends on the hemisphere.

They are read only in the column that is already chosen as the time. The test that finds that column, and tells a header from data, does not know
them. If it did, a column of depths such as `1000-2000` would become a second candidate, and a file that loads today would be refused.
`c. 1920` gets no margin: any width would be our guess, and the column stays beside the time as written.

[columns.md](columns.md) says how a column is read once it is chosen.

## Speed

A node refuses a whole batch for one bad record, so the first version ran the node's own parser on every record. A profile put 40% of
the time for short rows there. A record built from checked cells cannot fail it except by size, so such rows now skip it, and a fuzz test parses
everything that the importer emits. JSON input and geometry columns are still parsed twice.

Dry runs on 3 cores of a shared, busy machine, one run each:

| file | before (0eb57e8) | after |
| --- | --- | --- |
| 1.0 GB of spill reports, 1,457,268 rows | 15.0 s, 39.8 s of CPU | 7.9 s, 18.2 s of CPU |
| 79 MB of short rows with no id and US dates, 2,000,000 rows | 13.5 s, 27.3 s of CPU | 9.1 s, 16.3 s of CPU |

Against a real node, the first file now takes 16 s of CPU in the command and 69 s in the node, so the node sets the pace.
Export is the slower direction. It asks for one page at a time, since each holds the cursor of the next. About half of the command's CPU went to
`encoding/json`, which scanned each record three times; gjson now only finds where they lie. For 307,111 spill reports (460 MB of GeoJSON), in turn on a busy machine:

| | seconds | seconds of the command's CPU |
| --- | --- | --- |
| before (b73034f) | 27.2, 16.3, 24.7 | 13.9, 11.3, 12.3 |
| after | 12.6, 15.3, 13.4 | 6.4, 5.9, 5.1 |

The files are the same to the byte. We have not tried to write one page while fetching the next.

## Export writes nothing until it has everything

A page can be refused after a million records have been written. Streaming would leave a CSV file that looks whole, so the pages go to a
temporary file first. CSV needs that anyway, since its header must name every property. The cost is temporary disk space the size of the export.
