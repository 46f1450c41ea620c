# A column named `assets` was left out of comparisons

**Found by** the independent tester of imports (rows-4), on the real program.

**How it showed.** A row that differed only there replaced its record with no saved copy, displaced another part, or changed a record of no source.

**Cause.** The comparison ignored names, such as `assets`, `description` and the marks, at every depth. A description that equalled the title also passed for one that an import had made.

**Fix.** It ignores only properties, by their own names. Assets that repeat columns are taken out of the row before it is compared.

**Cost.** None.

**Test.** `TestNoNameHidesADifferenceButInItsOwnPlace`.
