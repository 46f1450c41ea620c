# An export did not import as it was

**Found by** the independent tester of the clients (clients-5).

**How it showed.** If the newest 1,000 records had `name`, `tags` or `sensor`, older ones came back with `source_title`, `source_keywords` and `source_instruments`, and searches by tag missed them.
The id `NA` became a hash, a `wkt` property became a geometry, and a `timezone` property could refuse a record.

**Cause.** An export was read like any other file, with columns chosen by its first rows.

**Fix.** A record that a node has served shows that by its links, and is taken as it is, as a sync's saved copy was. In any other JSON, an object's own title, description and tags beat the chosen columns.

**Cost.** A property that is added to an export by hand is not marked as text, unless `--text` names it.

**What remains.** The API takes a `datetime` outside its record's span. In an export that looks like a `datetime` that was edited alone, so it is listed as a bad row (`importer.TestKnownRefusalOfAnExportedRecord`).

**Test.** `importer.TestServedRecordsAreTakenAsTheyAre` and `importer.TestAnObjectKeepsItsOwnTitleAndTags`.
