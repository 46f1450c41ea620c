# A star left its phrase, so a delete removed other records

**Found** by trying searches from public reports about other engines, at 916b90f9.

**It showed** as `tidewater delete 'Sentinel-2*'` removing "Sentinel-1 scene of 2019", and exiting with 0. And `"sea wal*"` found nothing.

**Cause.** No node of a query could say "this word, and next a word that starts so". The parser made `sentinel AND 2*` of the first, and a test pinned that. Within quotes it took the star for punctuation.

**Options.**

| | Why not |
| --- | --- |
| A 400 for both | Safe, but names of missions, instruments and samples are hyphenated, and this is the natural way to seek them |
| Let a `Sequence` take a prefix | A member of 0.5.0 would call the ask malformed, and not `unsupported` |
| Merge the positions of every word that has the prefix | `2*` is thousands of lists in each segment |
| Search for the AND, and filter at the planner | Counts and pages would be wrong |

**Fix.** A new kind of node, `query.Pattern`, whose kids stand in a row. Each kid is a prefix, or the run of whole words between two, which stays an ordinary phrase.
So pruning keeps the neighbours of those runs, `stem` rewrites them as before, and the index narrows by their positions. It then reads the records that are left, and matches them plainly.

A star may end any word of a quoted phrase. One that would be a wildcard elsewhere (`"w*ck"`, `"*ion"`) is a 400 within quotes too, since dropping it was the same fault.
So is `Sentinel-*`, which meant `sentinel*` and found "sentinels". It could have meant "and any next word", but punctuation is ignored, so a delete would then take "Sentinel scene".
The entries of a JSON array stay literal.

**Cost.** A count of such a phrase parses each record that has all of its parts. A member of 0.5.0 is missing as `unsupported` if it is needed, and as a planner it still reads the search in the old way.

**Tests.** `meaningtest.TestADeleteByAPrefixSparesRecordsThatHaveItsWordsApart`, and `index.TestPhrasesWithPrefixesAgreeWithARegularExpression`.
