# A tag with a comma was cut in two, and a space spoiled a list

**Found by** the independent testers of tables (tables-5) and of failing seeds (seeds-5).

**How it showed.** `delete --keyword "oil, crude"` kept the record with that tag, and deleted the one tagged `oil`. `exclude_collections=a,%20b` did not exclude `b`.

**Cause.** Every list was cut at commas and never trimmed, though tags and ids may have both commas and spaces. A lone string in a body was not cut at all.

**Fix.** Lists of names are cut and trimmed wherever they come. For tags and ids, a text that could be one entry or several is refused.
The commands also ask whether the whole of `a,b` is some record's tag.

**Cost.** One more search for each list in a flag. `keywords=oil,%20gas` is a 400.

**Wrong guess.** Trimming when no record has the whole tag looked kinder. But a delete that is run twice would then take `oil` and `crude` the second time.

**Tests.** `api.TestNoEntryOfAListIsDropped`, `TestDeleteObeysOrRefusesEveryCondition`.
