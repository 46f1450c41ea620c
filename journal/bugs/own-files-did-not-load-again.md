# Exports, saved pages and whole files did not load as they were

**Found by** the independent tester of tables (tables-19), and known before (K211, K212).

**How it showed.** `@ref` came back from CSV as `'@ref`. A served record whose `datetime` lay outside its day was a bad row. A collection with `"next": "spring"` exited with 3.

**Cause.** A header's guard was not removed. Only `export` marked such a time as stored. Any value of `next` meant a page.

**Fix.** Headers lose their guard, and those of an export keep the spaces within their quotes. The node puts the mark in the record's link to itself. Prose under `next`, `previous` or `more` gives exit code 0, but [keeps a sync from deleting](cursors-that-read-like-prose.md).

**Cost.** A cursor that is one plain word passes for prose if nothing else speaks of pages.

**Test.** `meaningtest.TestAnExportedHeaderGivesItsNamesBack`, `TestAServedRecordWithADatetimeOutsideItsSpanImportsAgain`, and the whole files of `cmd/tidewater/wholefile_test.go`.
