# A check of the last fixes

**Status: a record** of be52363d, and [again of 0a789970](#again-at-0a789970).

A tester who wrote none of the fixes recorded clients' requests and replies on real processes, under load and faults, and judged them against the promises below.
It found no lost write, no deleted or hidden record in a reply, no skipped change and no false elimination. It found late replies, and 410s that are a recorded cost of one fix.

## Method

Twelve alliances ran for 60 to 140 s each, on 16 cores: 2, 3, 5, 8, 30 and 300 members, each with and without mirrors. Some had shelves, hidden records, NAT or `--outbound-only`.
The faults were random: kills, also just after a delete, pauses, cuts, old, empty and damaged disks, restores, purges, admissions, removals and forks. Among 300 there were fewer kinds.

The recorder and its judge are those of [the earlier check](last-check.md#method), and share no code with the nodes. The judge caught all 29 kinds of error that were planted in a copy of one record.
It allows writes after `as_of`, 60 s for an embargo, 60 ms between writes, 100 ms past a deadline, and a member that is being admitted or removed. It demands no reply for 12 s after a machine's own kill or pause.
The load keeps only one disk old at a time, and never runs `vouch`.

One rule was made stricter first. An archive could be missing with `error` while any one of its shelves was under a fault. Now two must be at once, counting a second after each fault.
That allowed 61 replies, all while three shelves of one archive were being killed and restarted.

## Cases and violations

A case is one test of one rule, so a reply can be several, and count in several rows.

| Promise | Cases | Violations |
| --- | ---: | ---: |
| Saved: no acknowledged write is lost | 848,362 | 0 |
| Deleted: never returned | 93,618 | 0 |
| No false elimination | 851,557 | 0 |
| True coverage | 291,102 | 0 |
| Versions only move forward | 110,125 | 0 |
| On time | 144,783 | 1 (a) |
| On time, at a planner that was itself paused | 768 | 202 (b) |
| Any node replies, with no crash and no 500 | 362,680 | 0 |
| It heals | 16,539 | 0 |
| Only what was written is returned | 1,413,613 | 0 |
| Refusals of writes | 7,188 | 0 |
| Writes apply in order | 84,637 | 0 |
| ETags and patches | 1,428,637 | 0 |
| Gets | 4,566 | 0 |
| Listings | 578 | 0 |
| Reads never go back | 1,310,438 | 0 |
| Pages are exact | 2,582,552 | 0 |
| Orders by time or a property | 396,624 | 0 |
| Order by relevance | 564,495 | 0 |
| Order by distance | 1,016,910 | 0 |
| Paging | 870,409 | 0 |
| Counts | 74,055 | 0 |
| `after` | 12,410 | 0 |
| No archive is missing with `error` | 229,411 | 0 |
| Hidden records | 1,564,842 | 0 |
| `/changes` skips nothing | 822,019 | 0 |
| A 410 comes only after a purge, a loss or a removal | 86 | 16 (c) |

- (a) Among 300 pairs, a reply took 1,190 ms with a deadline of 750. A second run of that set-up also had one, in 6,200: 457 ms with a deadline of 200.
  Both were asked in the load's first second, with over 600 processes on 16 cores. That fits the known issue of a node with too little CPU, but no run with more cores has shown it.
- (b) A stopped process cannot reply. This is a known issue.
- (c) All came to one follower among 300, whose `max_fanout` of 2 left 298 archives missing from its cursor for now. Each of the 16 had hidden a record from that reader before its first page.
  That is [the cost of a fix](bugs/now-was-taken-for-the-start.md), and [a documented cause](../docs/changes.md#when-an-archive-cannot-tell) which the judge does not know, if the cursor knew no write of those archives.
  Five nodes repeat it when the cursor is taken within 0.3 s of an archive's first write, but not after 2 s, nor without the hiding.
  Among 300, the three that were looked at had their first write 8 s before the cursor. That the planner still knew of none is **inferred**, since cursors were not recorded. The cores were overloaded then.
  In two of the 16 the record had been for members, which the manual now names too.

## Other faults

These runs had 80 s of load, and are not in the table. The first three ran beside those of 30 members and the start of 300.

| Run | Cases | Late at a paused planner | Other violations |
| --- | ---: | ---: | ---: |
| Three pairs with shelves: blackouts, seals and a damaged segment | 795,287 | 6 | 0 |
| Five pairs, upgraded from 0.4.0 one machine at a time, amid kills and pauses | 579,405 | 26 | 0 |
| Five pairs: a new key, new stewards, and a mirror's removal and return | 1,086,345 | 8 | 548 (d) |
| The same with `accept-loss --without-mirror`: two new keys, a new mirror and a move | 714,984 | 21 | 0 |

- (d) The recorder's mistake. It gave a paired node [a new key](../docs/recovery.md#a-new-key) without dropping the mirror, and ignored that `accept-loss` refused. So the node stayed `recovering`: 2 checks of healing failed, and 546 answers were incomplete, and said so.

In the upgrade, the judge allows any 410, and archives that are missing as `error` or `unsupported`.

## Not judged

A row covers only what these requests reach: for example, words, phrases and prefixes, and areas that are boxes.

Not judged at all: forged manifests and lying members, 1,000 members, stats, and the promises of the clients, connectors, forwarding, exports and the operator's tools.
Those of disks, mirrors, shelves, rosters and links were judged only by the answers that clients got, and not for how soon a machine stands in.
There were no wrong clocks, power cuts, full disks, slow links or hosted mirrors.

## The scripts of earlier finds

The lead ran these at be52363d, beside the runs above.

| Scripts | Result |
| --- | --- |
| 419 finds | 399 hold |
| seeds-11, members-1b, K22, search-7 | Still show their known issues |
| operator-3, and 14 with no verdict | A fix has changed their set-up. Their [replacements](check-of-the-first-fixes.md#scripts-that-were-replaced) hold |
| faulty-L7 | Failed once, with waits of 3.5 and 14.6 s, while 300 members ran on the machine. It held in seven other runs. The cause was not traced |
| 244 controls | 242 hold. The two of rosters-2 have no verdict |

## The long checks

`.ci/deep/run` has still never run whole. Its parts ran one by one, and on earlier code. [It has since been tried](deep-run.md).

| Part | Code | Result |
| --- | --- | --- |
| Folders, mirrors and backups of six releases | 8a76b879 | All open whole |
| Fresh seeds: 1,000 of seven kinds, then 1,200 of all eleven, and not 6,400 | 8a76b879, bf6a2328 | Five failed. Each is mended or narrowed, passes now, and is in CI |
| Overload among 1,000 | 8a76b879 | Two plants pass. The third was killed for want of memory |
| 363 planted faults | bf6a2328 | Seven were missed. Each is caught now |
| 68 fuzz targets, for a minute each | bf6a2328 | One [failed](bugs/search-in-another-encoding.md), and is mended |
| The history checker among 30, and the known races | | Not run |

A run of `.ci/run` at c2ed4212, beside 600 other nodes, failed `upgrade-paired`. All seven archives lost their witnesses in the same seconds, which suggests that the shared disk stalled.

## Again at 0a789970

Another tester who wrote none of the fixes ran the same twelve alliances once, on 16 cores, with the same judge and no new allowance. No run ended early, and all 29 kinds of planted error were caught.
It found no lost write, no leak, no wrong answer and no crash. The other faults, the scripts and the long checks above were not part of it, and it covers no later commit.

| Promise | Cases | Violations |
| --- | ---: | ---: |
| Saved: no acknowledged write is lost | 878,072 | 0 |
| Deleted: never returned | 92,763 | 0 |
| No false elimination | 870,872 | 0 |
| True coverage | 289,208 | 0 |
| Versions only move forward | 110,439 | 0 |
| On time | 142,861 | 2 (e) |
| On time, at a planner that was itself paused | 1,743 | 358 (f) |
| Any node replies, with no crash and no 500 | 355,412 | 0 |
| It heals | 15,693 | 0 |
| Only what was written is returned | 1,431,507 | 0 |
| Refusals of writes | 7,053 | 0 |
| Writes apply in order | 82,742 | 0 |
| ETags and patches | 1,446,677 | 0 |
| Gets | 4,763 | 0 |
| Listings | 605 | 0 |
| Reads never go back | 1,329,285 | 0 |
| Pages are exact | 2,595,618 | 0 |
| Orders by time or a property | 403,118 | 0 |
| Order by relevance | 556,875 | 0 |
| Order by distance | 1,063,209 | 0 |
| Paging | 915,514 | 0 |
| Counts | 70,793 | 0 |
| `after` | 12,259 | 0 |
| No archive is missing with `error` | 654,401 | 0 |
| Hidden records | 1,564,534 | 0 |
| `/changes` skips nothing | 567,574 | 0 |
| A 410 comes only after a purge, a loss or a removal | 83 | 32 (g) |

- (e) Among 300 pairs, two refusals took 717 and 311 ms with a deadline of 200. They were asked 1 and 5 s into the load, at machines under no fault. As in (a), too little CPU fits, but is not shown.
- (f) As (b).
- (g) All fit the documented cause in (c), which the judge still does not know.
  One came among 8. The cursor was for now, and taken while a newcomer was missing and had no write. The newcomer then put an embargo on two public records before its first page.
  The other 31 came to one follower among 300, with a cursor for now and a `max_fanout` of 2. Each archive had been sent a write that hid a record from that reader, though two had not acknowledged it.
  Their first writes were acknowledged 6 to 8 s before the cursor, whose `as_of` was 9 s old. That the planner knew of none is again **inferred**.

The lead also ran the scripts of earlier finds at 0a789970. Of 419, 400 hold, four show their known issues, and 15 have replacements that hold. Of 244 controls, 242 hold, and the two of rosters-2 have no verdict.
Later commits change only which redirects stop a sync's deletes.
