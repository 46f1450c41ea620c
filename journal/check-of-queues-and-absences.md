# The check of queued writes, absences and the seams

**Status: a record** of 78ccede8.

A tester who wrote none of the product recorded clients' requests on real processes, under load and faults, and judged them against each promise.
**It found no lost write, no deleted or hidden record in a reply, no false elimination and no false coverage.** On overloaded cores 739 replies were late. The tester also [fixed one bug](bugs/unplaced-at-a-missing-archive.md), so nobody independent has checked that fix.

## The promises

| Source | Promises |
| --- | --- |
| The brief | Saved. Deleted. No false elimination. True coverage. Versions only move forward, and forgeries are rejected. On time |
| [Promises](../docs/promises.md) | Faults cost only time, and an old disk does not answer. Writes apply in order, and reads never go back. Hidden records stay hidden. `/changes` skips nothing. Pages and counts are those of one index |
| [A node that is cut off](../docs/cut-off.md) | A queued write outlasts crashes, and is saved once its fate is a 200. An unconfirmed answer says so, and has no record whose delete was acknowledged |
| [Pledges](../docs/pledges.md) | Nobody waits for part-time members. One that is long away is ruled out only where it cannot match |
| [Suggestions](../docs/suggestions.md), [photographs](../docs/photographs.md), [querying](../docs/querying.md) | Words, thumbnails, snippets and counts of unplaced records come only from what the reader may see, and go where their records go |
| [The changelog](../CHANGELOG.md) | An alliance upgrades from 0.5.0 one machine at a time |

## Method

38 runs with new seeds shared 28 cores, at a load average of up to 130. Most had two to five minutes of load. Folders were in memory.

| Tool | Runs | What it did |
| --- | --- | --- |
| [`tidebench nemesis`](../docs/history-checker.md) | 5, among 3, 30 and 300 | Its usual rounds with partitions, new keys, queued writes, mirrors and shelves; nights; absences |
| [`scenes.py`](../experiments/check/scenes.py), with the same recorder and judge | 15, among 2, 3, 5, 30 and 300 | Cuts, with restarts meanwhile. Up to half of the members off. Part-time members, firewalls and emulated NAT. Disks of 5 to 50 operations a second. Loss of power, which drops what was not synced and begins another boot. A limit of 128 MiB, which one node reached. Backups, purges and upgrades |
| The first [outside checker](last-check.md#method), which shares no code with the nodes | 12, among 2 to 30 | Followers, patches and orders. Old, empty, full and damaged disks, restores, changes of the roster and upgrades. Up to nine shelves. One change: a version that `/network` leaves out is no longer read as 0 |
| [`seams.py`](../experiments/check/seams.py) | 6, among 4 | Random syncs, deletes, hidings, `publish`, purges, backups, restores, forwards and exports, against a model. The archive was plain, paired, shelved, part-time behind a firewall, cut off, or upgraded |

Four of the outside runs had a build that logs [shares and short asks](fewer-hits.md), and gives short asks to archives of any size. They had 13,418 waves with shares, 219 second rounds at shelves and 8,401 short asks. The one with shelves of 0.5.0 logged none.

## Cases and violations

A case is one test of one rule, so a reply can be several.

| Promise | The project's judge | Violations | The outside one | Violations |
| --- | ---: | ---: | ---: | ---: |
| Saved | 2,856,610 | 0 | 1,382,097 | 0 |
| Deleted | 219,546 | 0 | 108,689 | 0 |
| Deleted while a reply is on its way | 7,831 | 0 | 253 | 0 |
| Hidden | 195,594 | 0 | 2,769,446 | 0 |
| No false elimination, after 30 s | 907,906 | 0 | 233,149 | 0 |
| The same, by `as_of` | 594,675 | 0 | 324,544 | 0 |
| The same, with `after` | 179,469 | 0 | 24,810 | 0 |
| True coverage | 779,600 | 0 | 493,136 | 0 |
| Pages and paging are exact | 2,559,558 | 0 | 5,717,611 | 0 |
| Counts are exact | 106,444 | 0 | 157,053 | 0 |
| Reads never go back | 382,624,562 | 0 | 707,901 | 0 |
| Writes have one order, and the right replies | 613,929 | 0 | 161,106 | 0 |
| Versions only move forward | 12,706,774 | 0 | 81,612 | 0 |
| An old disk does not answer | 39,595 | 0 | | |
| On time | 379,161 | 739 (a) | 241,586 | 0 |
| Errors are as documented | 147,275 | 0 | 414,521 | 0 |
| It heals | 15,356 | 6 (b) | 15,459 | 0 |
| `/changes` skips nothing | | | 214,954 | 0 |
| A 410 has a cause | | | 25 | 1 (c) |

The seams had 16,691 cases and no violation: 1,180 each of saved and of deleted or hidden, 8,081 of suggestions, 1,014 of thumbnails, and 735 files after purges.

- (a) 693 were among 300 members, 41 among 30, and 5 among fewer. In each of those that the judge listed, the node's process stood still for nearly as long as it was late: a [known issue](../docs/known-issues.md). No run with spare cores shows that this was all.
- (b) Six writes were still queued after the recorder's three minutes. Their node had a new key, and so owed a home lease of 30 s, which takes 51 s of running. It was killed after 11, 14 and 39 s, and notes its payment only once a minute.
  It acknowledged later writes 52 s after its next start. The manual had left out both the further 20 s and the minute, and now has them. The history does not show those six as saved.
- (c) A 410 to a cursor for now, which had lacked that archive from the start. That fits a [documented cause](../docs/changes.md#when-an-archive-cannot-tell), which this judge does not know. It is inferred.

Two runs have **no verdict**, and are not in the table:

- **300 members with mirrors.** The time for all runs ended a minute into its load.
- **The seams of a shelved office.** It ran out of time twice, with no violation in 18 and 11 steps, since [a purge that is cut off takes three minutes to fail](bugs/purge-of-a-cut-off-head.md). It held at f41c0c67, and so did the same archive after an upgrade.

The upgrade of 300 members was judged later from its saved history, since the judge had run out of time.

## Earlier runs

13 runs of full length and some shorter ones were of earlier commits, mostly f41c0c67, on three cores that many others shared. They are not in the table. Beside late replies, they had:

- One more 410 as in (c), and eight answers that lacked an archive or doubted the roster in the ten seconds after the faults. Those that were read had deadlines of 200 ms.
- A node that exited at its start, since `purge` had taken its stopped folder. Its message says that "a node is already running".
- Two false alarms of `seams.py`, which expected a write before `as_of` covered it, and took a refused `PATCH` for done.
- One history that was lost before it was judged.

## The map while nodes fail

At f41c0c67, Chromium used suggestions, synonyms, languages, any of the words, marks, the gallery and the count of unplaced records. One archive was paused, then silent, two were killed, and at last the page's own node.
Every answer that lacked an archive said so, but for [that count](bugs/unplaced-at-a-missing-archive.md). Suggestions from a missing archive are left out without a word.

## The scripts of earlier finds

| Of 444 | Result |
| ---: | --- |
| 409 | Hold, with all 25 that failed at 0.5.0. Two of those need Parquet readers, and ran at f41c0c67 |
| 3 | Show their known issues, as before: seeds-11, search-7 and K22 |
| 14 | Have [replacements](check-of-the-first-fixes.md#scripts-that-were-replaced), which hold. That of rosters-2 ran without its argument `drop` |
| 1 | review-2 fails, since new rows are now [held back](../docs/hidden.md#new-rows-are-held-back). The tester's [replacement](../experiments/replaced/replace_hides_a_public_source.py) holds. It allows a `publish`, and has had no second reader |
| 1 | clients-9 fails, since `import` now asks whether a second date is an end. Its other three cases hold, and it has no replacement |
| 15 | **No verdict, and no replacement on real processes.** They need a member of 0.4.0 or earlier, which no longer links: record-7, review-4, suspects-9, members-1b, 9 and 13b, and the nine of faulty-L, whose lying member is such a build |
| 1 | No verdict: in storage-11b the old release flushed too soon, in both runs |

## Not checked

Forged manifests, lying members, clones, wrong clocks, an overload, thin lines, the times of a take-over, and archives of over about 100,000 records. Slow disks had fast memory behind them.
The seams are an experiment's script, and not in the model tests of CI.
