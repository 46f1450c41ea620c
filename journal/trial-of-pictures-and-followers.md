# A trial of photographs, suggestions, weights and followers

**Status: a record.** The tester wrote none of them. All ran as real processes on three shared cores.

## Found

| What | Outcome |
| --- | --- |
| Importing the folder above a hidden one published its photographs, with their positions | [Fixed](bugs/hidden-photograph-under-another-path.md) |
| A progressive JPEG of 132 KB, with 1,000 empty scans, took 57 s | Fixed: over 100 scans is a bad row. The worst that is left took 6 s for 100 empty ones. `photo.TestAPictureOfEndlessScansIsRefused` |
| A sound progressive JPEG with restart markers is called damaged | [Open](bugs/progressive-with-restarts.md) |
| A sync deletes the records of a subfolder that has become a link | The manual says so. The saved copy brings them back |
| At a node of 0.5.0, this release cannot `--append` a part again if it has web addresses | Nothing is changed, and the exit code is 1. The changelog says so |

## Held

| Tried | Result |
| --- | --- |
| 45 to 48 followers of narrow conditions (words, phrases, prefixes, areas, times, properties, tags, ids), with and without tokens, at any node or mirror. Records came, moved, were deleted, hidden and embargoed. Six archives: lone, paired and shelved, or upgraded from 0.5.0 one by one. Kills, pauses, purges and 11 restores of older backups | In 27,000 pages, all 1,890 copies equalled a search. No hidden id was named. About half of the archives were not asked |
| A suggestion, a thumbnail and an unplaced count at six machines, just after a delete or a hiding in a paired, shelved archive | 74 rounds: 1,187 sightings before, and none after |
| The same words and counts for each kind of reader | Each got only its own |
| Weights from keepers among 36, with 3,600 records hidden from the start, after purges and restarts, and after 300 were hidden later | The same to the last digit without a token. Pages agreed with the manual's formula |
| `FuzzPhotograph`, and the reader of tags on real headers | 1.7 and 1.5 million inputs, and no failure |
| 20 kinds of JPEG from `cjpeg`, each also cut and zeroed at seven places | Ours takes those that `image/jpeg` takes, with pictures as alike on either path. No cut picture passed |
| Thumbnails of a camera's files under 12 awkward names; exports; a sync's saved copy | No EXIF, and no picture lost |
| Five tables of 0.5.0, imported again after an upgrade | The same 3,033 ids. Only `assets` changed, once |
| Places by name, and `unplaced=true` beside a paused archive and 0.5.0 | The counts agreed with an export |

An archive whose manifest has no mean length is asked for its counts if most are so. Small new archives have none until they restart, so a test of keepers' counts must look at `probes`.
The `export` of 0.5.0 gets addresses in place of pictures from an upgraded node.

Not tried: the map, offices behind NAT, part-time members, and 256 members or more.

## The API's benchmark is no slower

`BenchmarkSearch` of `node/api` was said to be 10% slower than at 48367c3d. Twelve runs of each in turns, in µs: the least, the median and the most.

| Vertices | 48367c3d | 59ebfd52 |
| --- | --- | --- |
| 0 | 20.1, 21.9, 29.1 | 20.5, 22.0, 24.6 |
| 50 | 33.1, 34.3, 40.4 | 33.3, 36.6, 38.4 |
| 3,000 | 698, 721, 800 | 682, 716, 828 |

The least are within 2.3%, and one program's runs differ by up to 45%. e41d1818 and 4dffd734 are alike. A search allocates as often, and 128 bytes more.
