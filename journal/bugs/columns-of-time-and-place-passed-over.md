# Columns that bear on time and place were passed over

**Found by** the independent tester of tables (tables-8, 11, 13, 14, 17, 20), and the independent tester of clients and connectors (http-5). K122 has the same cause.

**How it showed.** Afternoons were stored as mornings, local times as UTC, a survey of years as one day, and row numbers as longitudes, all with exit code 0.

**Cause.** A column counted only under a listed name, and with over half good values. Nothing looked at the rest.

**Fix.** A last pass (`unused.go`, `findUnusedZone`, `preferNamedAxes`, `outer.go`) finds candidates by their values. A name only decides between using one and asking. `none` answers that no column holds a part. An end that is found so stays out of derived ids.

**Cost.** A daily table with a column such as `sunset` needs `--time-of-day none`. Rows whose end is `ongoing` are listed.

**Test.** `unused_test.go` in `files/importer`.

**What failed.** The first pass took an id such as `1:30` for a time of day, the state AM for mornings, and the STOP of `TIME_STOP` for a zone. Later dates are a question only beside a column that is named as a start, or if they are named as an end: `date_identified` is later in most ordinary files.
