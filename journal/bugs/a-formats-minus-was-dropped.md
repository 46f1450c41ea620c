# A minus in a workbook's format was dropped

**Found by** the independent tester of clients and connectors (http-7).

**How it showed.** Noon under a format that ends in `-05:00` was stored as UTC, and a western longitude as eastern.

**Cause.** Every caption that began with a minus was taken for the mark of a plain negative number, and `[h]` for no part of the value.

**Fix.** The mark is compared whole, and elapsed hours count as a value.

**Cost.** Such a coordinate is refused, as other negated ones are.

**Test.** `TestAMinusInAFormatReachesTheCaption`.
