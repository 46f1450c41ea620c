# A trial of held-back rows, imports and stars

**Status: a record.**

Real processes of this code and of 0.5.0 ran on four shared cores, at a load average of up to 480.

## Hidden rows

Fifteen stories each hide a row, and then edit it, add a column, change its prefix, bring it back, or move it to another source. Each ran with either release as the command and as the node,
before and after an event. A case is a violation if the row ends up laxer than with 0.5.0 throughout.

| Setting | Cases | Violations |
| --- | --- | --- |
| This code, with no event, a kill, a purge, a purge and a restore, or shelves | 75 | 0 |
| An upgrade in between, also with a kill or a restore | 45 | 0 |
| The old command at a new node | 15 | 0 |
| The new command at an old node | 30 | 14, [fixed](bugs/hidden-rows-across-the-upgrade.md) |
| A purge by 0.5.0, and then an upgrade | 15 | 7, which remain |
| Pairs: a fail-over, after a purge or a refill, or to the new machine of a mixed pair | 15 | 0 |
| A mixed pair whose old mirror takes over, with the old command throughout | 3 | 0 |
| The same, after a sync by the new command | 6 | 4, of which one is fixed |
| Followed sources and forwards, across upgrades and with either release on the boat | 23 | 0 |

A hidden record with no source, deleted by the API, did not hold back a row with its id. Nor did it under 0.5.0. The five planted faults of guards were each caught.

## Imports

About 55 small files had lists, objects, translations, codes, nested positions and second columns of dates.

- Lists in notations that the manual does not name are still cut at their commas: `List(a, b)`, `array(['a', 'b'], dtype=object)`, and one that lacks its last bracket. `[kelp; sand]` is one tag.
- A column of whole numbers whose first `17A` is in row 30,001 stays numbers.
- No question was asked about an end that is written `2020年3月1日`, as seconds since 1970 or as a spreadsheet's serial number beside a plain date, nor where one row of three ends before it begins.
- Needless questions were asked about elevations of 2,031 to 2,075, versions such as `1.2.30`, lots such as `20210101`, and Darwin Core's `dateIdentified` and `lastInterpreted`.

## Searches

250 random phrases with stars, under `NOT`, `OR` and `stem`, ran on four members, one with shelves, against a plain matcher. So did 20 deletes. The one difference was a keyword that the matcher did not know of.
With a member or shelves of 0.5.0, each of 160 such searches was right or refused. Ten orders and 14 conditions at `/collections` gave what the manual says.
GDAL [dropped a number among lists](bugs/gdal-dropped-a-number-among-lists.md).
