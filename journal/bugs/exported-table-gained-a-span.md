# An exported table gained a span, and lost numbers

**Found by** the independent tester of the clients and queries.

**How it showed.** A record of one moment with a property `end_date` came back from CSV as a span. `1e-07` came back as text, which `conc > 0` did not find.

**Cause.** The properties of an export were searched for an end, as any table's columns are. No cell with an exponent was a number.

**Fix.** Only the STAC times of an export count. In any table a number with a signed exponent is a number, except for a code such as `3E-4`.

**Cost.** A code such as `12e-3` becomes a number, in its own spelling.

**Test.** `importer.TestTimesThatHaveTwoReadingsAreNotGuessed` and `TestAQuantityWithAnExponentIsANumber`.

The same tester saw a table that was pasted into a description outscore the export's header, and the keyword `[1]` taken for a list of numbers. An export's header now always wins, and its tags are read as tags (`TestTextInAnExportedTableStaysText`).
