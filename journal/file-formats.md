# Workbooks, gzip, GeoParquet, and CSV for DuckDB

**Status: current.**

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

The first reader (1a33730) used excelize; xlsxreader knows only the 1900 date system. excelize gives a cell as shown, or raw with no style, so we replaced
the number formats in memory by ones that marked dates. It takes broken XML for the end of a sheet, so we read the XML a second time. And it allocated 1.3 MB as any process started, nodes included.
By then the code around it was as long as a reader. `encoding/xml` alone took 6.8 s for one pass over the sheet below, so the reader is built on gosax, a tokenizer that allocates nothing.

| 300,000 rows of 7 columns, `import --print`, one run each | CPU, s | peak memory, MB |
| --- | --: | --: |
| CSV | 2.9 and 3.4 | 141 and 125 |
| workbook, excelize | 32.8 | 185 |
| workbook, now | 5.7 | 153 |

Both readers gave the same bytes there, and on a workbook of GDAL's. On 4,000 random pairs of value and format from XlsxWriter and openpyxl, the differences that we sampled were numbers that the old one rounded
(a fraction under `00000`, a whole number of over 15 digits), and formulas with no result. Those were blank, and are now bad rows. XlsxWriter stores a 0 for them, and asks for a recalculation, which gives it away.
excelize still writes the tests' workbooks.

## GeoParquet

The records are already in a spool, so a first pass finds each column's type from all its values, and no guess from early rows can fail later.
Row groups end after 64 MiB of JSON, and page buffers shrink as columns grow: 10,000 records over 5,000 columns took 7 s and 177 MB.
Timestamps are in microseconds, since nanoseconds reach only from 1678 to 2262.

stac-geoparquet was not chosen. It wants a struct field for each asset key, and one schema for nested values, which records of many archives do not share. They are JSON here.

DuckDB 1.5.1's `sql(...).to_arrow_table()` fails on the geometry column with an internal error. It does so on a file that GeoPandas wrote too; `df()` and `fetchall()` work.
