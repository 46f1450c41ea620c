# An export did not import as it was

**Found by** the independent tester of the clients (clients-5).

**How it showed.** If the newest 1,000 records had `name`, `tags` or `sensor`, older ones came back with `source_title`, `source_keywords` and `source_instruments`, and searches by tag missed them.
The id `NA` became a hash, a `wkt` property became a geometry, and a `timezone` property could refuse a record.

**Cause.** An export was read like any other file, with columns chosen by its first rows.

**Fix.** A record that a node has served shows that by its links, and is taken as it is, as a sync's saved copy was. In any other JSON, an object's own title, description and tags beat the chosen columns.

**Cost.** A property that is added to an export by hand is not marked as text, unless `--text` names it.

**A second fault.** The API takes a `datetime` outside its record's span. In an export that looked like a `datetime` that was edited alone, and was a bad row. Dropping the check would have let such edits pass,
so an export now repeats that `datetime` as `tidewater:stored_datetime`. A page saved from the API lacks it, and is refused only if the span ends as an imported day does.
A seeded property over odd records (`TestWhateverTheAPIAcceptsSurvivesAnExportAndAnImport`) also found that a member named `tidewater:saved` was dropped.

**Test.** `importer.TestServedRecordsAreTakenAsTheyAre` and `importer.TestAnObjectKeepsItsOwnTitleAndTags`.
