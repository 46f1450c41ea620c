# Workbooks, gzip, GeoParquet, and CSV for DuckDB

Archives keep tables in `.xlsx` and `.gz` files, which `import` refused, and analysts read results with DuckDB and GeoPandas.
The timings are in [importing.md](../docs/importing.md#size-and-speed). All are single runs on a busy machine.

## CSV

DuckDB guesses from a file's first rows whether it uses quotes. With 1.5.1 and 60,000 plain rows before the first quoted cell, a bare header
failed on each of five kinds of late cell. Quoting the header's names, all but the first, mended all five; so did quoting all of them.
The first stays bare because it follows the byte order mark. The first trial seemed to show that nothing helped: its filler was `t`,
which DuckDB took for a boolean. That guess of types remains: a column of numbers with a late text still needs `sample_size = -1`, or Parquet.

## Unpack first

A gzip file or a sheet becomes plain text in a scratch file, and the importer then runs unchanged. So ids, headers, units and bad rows
cannot differ from the plain file's: 300,000 rows gave the same bytes from CSV, gzip and a workbook of XlsxWriter's.
Unpacking on each pass would save the disk space, and was not built: gzip's checksum is at its end, so rows of a damaged file would already be loaded.

`log.csv.gz` does not share the default source of `log.csv`, and a named sheet has its own. If two things that differ shared one, `--sync` of either would delete the other's records.

## Workbooks

Two libraries were read. xlsxreader is small, but knows only the 1900 date system, and takes broken XML for the end of a sheet. excelize is
kept up, and was chosen, but its streaming reader needed two things around it.

- **It gives a cell as shown, or raw with no style.** Shown, a latitude is rounded and `02/04/23` is a question. Raw, a date is any number.
  So the number formats are replaced in memory by ones that mark dates and leave numbers alone (`values.go`).
- **It too drops XML errors,** and takes a missing shared text for a blank. With `--sync`, a short sheet would delete records.
  `verify.go` reads the XML again, on another core.

A workbook is 11 times slower than its CSV. Of 28 s of CPU to convert 2.1 million cells, the check takes 6.8, shared texts read back from
the library's temporary file 5.1, and formatting 2.5. A reader of our own would make one pass in place of two; it was not built.

The two new libraries grow the program from 27.6 to 35.1 MB. excelize allocates 1.3 MB as any process starts, in 2.4 ms,
and an idle node's private memory went from 10.0 to 10.7 MB (the mean of eight).

## GeoParquet

The records are already in a spool, so a first pass finds each column's type from all its values, and no guess from early rows can fail later.
Row groups end after 64 MiB of JSON, and page buffers shrink as columns grow: 10,000 records over 5,000 columns took 7 s and 177 MB.
Timestamps are in microseconds, since nanoseconds reach only from 1678 to 2262.

stac-geoparquet was not chosen. It wants a struct field for each asset key, and one schema for nested values, which records of many archives do not share. They are JSON here.

DuckDB 1.5.1's `sql(...).to_arrow_table()` fails on the geometry column with an internal error. It does so on a file that GeoPandas wrote too; `df()` and `fetchall()` work.
