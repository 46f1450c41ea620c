# Rows that have two readings (open)

**Found by** the independent testers of imports and boats, and the review of known bugs.

[Holding back new rows](../held-back.md) has since cured the cases of `TestKnownRowsThatLoseTheirHiding` and `TestKnownNewRowThatPassesForACorrectedTime`.

**Cause.** In most of these, two histories give the same bytes and need opposite results. Each cure below was built and run, and then dropped.

| Test | The same bytes also mean | Cure that was tried | What it did |
| --- | --- | --- | --- |
| `TestKnownRowsThatLoseTheirHiding`: every value changes | A rolling log drops a row and gains another | Hide every new row while a hidden one leaves | Cured it, and hid all four unrelated rows of the next night |
| The same: a corrected time is forwarded before the delete | A second sighting | None: the record is public before anything links the two | |
| The same: another machine's source adds the id | (they can be told apart) | Have the node hide any imported id that was hidden when it went | Cured it, and hid for good a source that was emptied and loaded with `--embargo-until none`. The node does not store why a deleted record was hidden. Storing that is left to try |
| `TestKnownRestoreThatHidesPublicRecordsAtItsSecondRun` | An older export is loaded after its source was hidden | Take any export that has all the source's records for a restore | Cured it, and published a record of a hidden source |
| `TestKnownHalfRowOfACopyThatIsLoaded` | A whole table with no last line break, as RFC 4180 allows | Leave out every such last row | Exits with 1, and so would for every such table |
| `TestKnownStrayRowThatHidesItsNamesake` | A row that was blanked as it was hidden | Take even one unlike row for another table | The record stays public, and so would the blanked one |
| `TestKnownNewRowThatPassesForACorrectedTime` | A corrected time | Always ask for a value that sets the record apart | Cured it, and published the corrected row |
| `TestKnownRowsThatAreMiscounted`: slipped | (they can be told apart) | Read and load every paged source twice | Cured it at twice the download, but an import of a cut page then exited with 0. A second load with the first one's guards is left to try |
| The same: respelled, rolled and swallowed | A new row, a rolling log, and a repeated import | None | |
| `TestKnownLimitsOfImports` (K118) | The removal of those rows from where they stood | Need `--whole` for every delete by a table | Ordinary syncs of the model test exited with 1 |

A note that a restore is unfinished would not cure its second run. If every record of the first run is hidden by its source, hiding that source in between changes no byte, and the second run would publish the rest. The node would have to store a source's setting apart from its records, as it does only for forwarded ones.
