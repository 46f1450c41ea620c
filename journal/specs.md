# The code against the texts that it relies on

**Status: a record** of the code of its time.

One of us who had written none of it read the code beside its specifications. The public contract wins over any of them.

## What was read

| source | version |
| --- | --- |
| STAC API: features and collections | 1.0.0 (604ade6), first 16,000 characters |
| STAC API: core, item search; implementation notes | 1.0.0-rc.2 (020f447, 01b03c4); 0f1ff40 |
| STAC extensions: transaction; sort, fields, free text | rc.2 (1133d5f); rc.1 (0875ed8, 08c5078, 0a1b544) |
| OGC API Features 1: `bbox`, `datetime`, unknown parameters | the requirements' sources at 11ca1ba, 1469bc4, 33652a6 |
| stac-api-validator | its lists of valid and invalid times (6bbbcd4); it was not run |
| RFC 7946 | sections 1 to 11 and the media type in 12, as published (adventureloop/rfc-series c07b491) |
| RFC 3339 | from 4.2 to the end in a Korean translation, whose grammar and examples are the original's; the rules on case, spaces, leap seconds and hour 24 also in English, as others quote them |
| RFC 7396 | the function in section 2, as others quote it |
| fsync(2), and parts of rename(2) and mmap(2) | Linux man-pages 6.03 |
| crypto/tls, `SetPanicOnFault`, the sync of macOS | Go 1.26.8 |
| roaring, cbor | 2.30.0, 2.10.0: the docs of range calls, goroutine safety and decoding limits |

We found no whole English copy of RFC 3339 or 7396, and only release candidates of most STAC texts. gjson 1.21.0 and json-patch 5.9.11 were judged
by their behaviour. vellum and zstd serve only as rivals in a benchmark, and fastjson is not used.

## Mended

| text | mismatch | now |
| --- | --- | --- |
| mmap: a page shows the file as it is now | A segment's page was checked once. Damage after that went through a merge under new checksums: 15 of 21 pages in a test. | A merge, and the loan of a book, check again. |
| RFC 7396 | The merge library made `[{"nodata": null}]` into `[{}]`, and escaped `<` in untouched text. | A merge of our own, fuzzed against a plain twin. |
| fsync: a name needs its directory's sync | Keys, tokens and new folders had none. `strace` showed one sync for a steward's key. | `vfs.CreateOnce`. The syncs were checked by `strace`, not by a test. `cluster init` of 100 nodes went from 0.34 to 0.46 s (one run each, shared machine). |
| fdatasync may give `EINTR` | It counted as a failed disk. | Repeated, for that error only. |
| cbor decodes at most 131,072 entries | A node could not load its own state after that many starts. | No limit for that file. |
| Transaction: 400 for a differing `collection` | Ignored, so a record read from one archive could replace its namesake in another. | 400 if it names another archive. An outside catalogue's label is still replaced: a full STAC Item is a record. |
| RFC 7946: a box has its geometry's dimensions | The supplied `bbox` always had four numbers. | Six, if every position has a height. |
| RFC 7946: `features` is a list | An object passed. | 400. |
| RFC 7946, 2 and 3: a bare geometry is a GeoJSON text | `import` read one as a flat row, and loaded it with no position. | It is the record's footprint. Derived ids stay as they were. |
| RFC 3339 | `23:59:605Z` and `23:59:60.Z` passed. | 400 in a search. Records still take them, or a log that holds one would not replay. |
| gjson reads half a surrogate pair as U+FFFD | The guard against that refused an id with a true U+FFFD and an escaped emoji. | It counts them. |
| Contract: epoch times | 1600 in a column of seconds was read as milliseconds, in 1969. | The column's unit wins wherever it gives a valid year. |
| Contract: `--text` | A JSON list was indexed with its escapes. | Its strings are the text. |

## Left, and why

| text | difference | reason |
| --- | --- | --- |
| mmap | Searches trust a page that was once sound, until the next merge or start. | Still open; [backup.md](../docs/backup.md#damage) states it. |
| STAC: times in UTC | They come back as written. | The contract returns every member. |
| OGC: `bbox` also matches records with no geometry | It does not. | The contract. |
| STAC: only one end of `datetime` may be open; flat records lie at height 0 | `../..` is all time, and heights are ignored. | Released behaviour, which follows the docs. |
| OGC: 400 for an unknown parameter | Not on `/`, `/conformance`, `/api` or one collection. | Clients send their search's parameters everywhere. |
| Transaction: `If-Match` | Ignored, and the docs say so. | No `ETag` is ever given out. |
| Sort | Only by time and relevance. | Allowed, with a 400 for other fields. |
| RFC 7946: no latitude past 90 in a `bbox` | A record's own is returned as written. | Nothing is matched by it. |
| RFC 7946, 3.1.6 and 7.1: rings follow the right-hand rule; a Feature has no `features` or `coordinates` | Such records are taken, and come back as written. | The contract returns every member, and the RFC tells parsers to take either winding. |
| RFC 7946, 3.1.6: a ring ends on identical values | Its heights may differ. | Heights are ignored, and stored logs must replay. |
| RFC 7946, 5: a `bbox` has two numbers for each dimension | Eight are refused. | STAC allows four or six, and the RFC advises against a fourth coordinate. |
| RFC 7946, 5.2: a `bbox` may cross the antimeridian | The one supplied for a split footprint runs from -180 to 180. | It is valid, if wide, and nothing is matched by it. |
| RFC 3339, 5.7: second 60 only where a leap second was | Any minute may have one. | The table cannot be known ahead, and the reading is harmless. |

Found sound: the log after a failed sync (it truncates, and rewrites the last frame on resuming); write, sync, rename, sync the
directory; `F_FULLFSYNC` through package os; faults in mappings trapped by each goroutine; keys pinned in `VerifyConnection`, with
resumption off; one lock round a link's TLS calls; roaring on the heap only, with half-open ranges.

## The contract from outside

Edge cases went to eight real nodes, the conditions by both GET and POST: poles, the antimeridian, holes, years 1 and 9999, odd ids,
paging across nodes, coverage with a node paused, killed or wiped, a 66 MiB bulk, and the commands but `demo`. Nothing failed beyond the above.
One surprise is within the contract: without `after`, a second node may end the paging of records written a moment ago.

Five import samples were rewritten in 312 ways, as spreadsheets and people save them. None was misread. Most of those refused hold
totals, units, error cells, accountants' negatives, full-width digits, day numbers or broken JSON.

## The review of dc494fd and b082417

The fix, an empty batch under a failed one's number, is right. Its tests took the number to skip from the store itself, and the
crash test's four seeds never failed a batch in the log. They now derive it from the disk's steps, over six seeds.

| planted fault | tests as committed | now |
| --- | --- | --- |
| The fix undone | caught | caught |
| Only one number of a failed group skipped | missed | caught |
| A number skipped when a flush fails, before any batch reached the log | missed | caught |
| A number skipped after a refusal | caught, but not by the crash test | caught by it too |
