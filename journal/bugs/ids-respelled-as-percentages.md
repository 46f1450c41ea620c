# An edited row was doubled if its id was a respelled percentage or time

**Found by** earlier testers (K124).

**How it showed.** A row was edited, and a spreadsheet saved its id `5%` as `0.05`, or `1:30` as `01:30:00`. The import stored it beside its record.

**Cause.** Ids were compared by value only if they were plain numbers or dates.

**Fix.** Percentages and times of day are compared by value too, and the import asks.

**Cost.** A new id `0.05` beside a missing `5%` needs `--append`. A row is still doubled if a person changes both its id and its cells.

**Test.** `sourcetest.TestAnEditedRowWhoseIDIsARespelledPercentageOrTimeIsNotDoubled`.

**What was rejected.** Asking whenever a file adds a row and lacks a record: that refuses each new day of a log with ids.
