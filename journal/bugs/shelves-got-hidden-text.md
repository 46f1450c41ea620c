# Shelves got the text of hidden records

**Found by** the independent testers of hidden records (guards-9) and of shelves (shelves-7).

**How it showed.** Every file of a shelf had words of `own` records, and some had whole records.

**Cause.** A hand-over lent its pieces the phrase book of the head's largest segment.

**Fix.** It lends none.

**Cost.** Each hand-over trains a book. Shelves that were filled beside hidden records need one purge.

**Test.** `shelver.TestShelvesGetNoTextOfHiddenRecords`.
