# The check of one register

**Status: a record** of the code of its time.

A tester who wrote none of the code tried the protocols that came after 2d1872bf on real processes: [the register](register.md) for every archive, [hidden records](hidden.md), hosted mirrors, searches that are handed over, sketches, the new tiers and [changes](changes.md).

| Bug | State |
| --- | --- |
| After a take-over, searches ruled an archive out for words of records that had gone to shelves as their embargo ended | [Fixed](bugs/shelved-before-its-lapse-was-covered.md), once the simulation found it too. With the mirror paused meanwhile, 418 of 418 searches missed their record before the fix, and 0 of 411 after |
| After a change of the write token, `forward` and `watch` skipped hidden records for good, and `forward` deleted on shore one that was only hidden | [Fixed](changes.md), and tried again |
| A delete removed a record that was written or imported again after its listing, across a change of the lead or a restart | [Fixed](bugs/delete-missed-the-other-machines-rewrite.md) |
| `export` with a wrong token leaves out hidden records, and exits with 0 | [Fixed](#a-wrong-token) |

## Method

The builds were 76e3b296 to eb8fbf64, the last with the fixes above. All runs shared two cores, several at a time.

- The [outside checker](check-of-fail-over-and-shelves.md#method) made 14 runs with 286 faults, among 2, 3, 8 and 20 members. Six had mirrors, one of them shelves too, and three began on 0.3.0, with upgrades among their faults. Two more never got ready (b).
- A scan in Python, with GEOS for areas, judged four runs of 146,500 records, with shelves, deletes, a take-over and restarts. They had concave areas, holes, `within`, phrases and spans of up to 50 years. In three, a quarter of the records had a visibility or an embargo.
- Three runs kept copies by `/changes`, `watch` and `forward`, through 23 kills, pauses and wiped disks. Both commands were killed every few seconds.

## Cases and violations

| Promise | Cases | Violations |
| --- | --- | --- |
| No acknowledged write is lost: records read, and 404s | 750,245 | 0 |
| Writes apply in order, and a failed one undoes no later one | 83,325 and 42,498 | 0 |
| The same, by `experiments/writeorder/races.py` | 1,756 | 0 |
| A delete keeps what was written after its listing | 9 | 5, before the fix |
| No deleted record is returned | 764,202 | 0 |
| No read goes back | 760,342 | 0 |
| No version falls | 258,567 | 0 |
| True coverage | 85,018 | 0 |
| No false elimination, by `as_of` and by `after` | 309,952 | 0 |
| Counts are exact under faults | 23,363 | 0 |
| Pages, counts and groups equal the scan, for each kind of reader | 31,399 | 2, before the fix (a) |
| Hidden records change no public reply | 168 | 0. `records_written_total` counts them, as a figure of work |
| A search that is handed over has just its reader's records, while either machine stalls | 826 | 0 |
| `/changes` gives no hidden, deleted or older record, and no hidden id | 123,600 and 67,223 | 0 (a) |
| Copies end equal to the archive: `/changes`, `watch`, `forward` | 44,069, 8,215 and 7,164 | 0 |
| `forward` across a change of the token | 3 | 3, before the fix |
| An old disk is not ready, and a machine that is cut off takes no write | 1,073 and 325 | 0 |
| Machines are ready again unaided, and archives take writes | 160 and 86 | 0 |
| On time, while the recorder itself ran | 73,290 | 6 (b) |
| With no fault, searches are complete, and writes go on | 6,918 and 3,584 | 3,199 and 1,070 (b) |
| One machine's fault costs no other archive a search, or a write | 6,404 and 5,083 | 1,046 and 851 (b, c) |
| A node that is down spoils only searches that it could match | 6,404 | 327 (b, c) |

- (a) 20 and 3 more alarms were the scripts' own: they had forgotten a record from their set-up.
- (b) Other work took the machine's load above 800, and starts then took up to a minute. Each kind of run that suffered from that was made once more, with folders in memory, and had no violation: two pairs, twenty pairs, and an upgrade of three, with longer calms.
  The upgrade of eight overloaded its cores, and was not repeated. The late replies that were read were late by 6 to 80 ms.
- (c) 668, 307 and 269 are from one run of three members, where one restarted while another was cut off. That is [past the quorums](../docs/pledges.md#quorums).

## Stories

| Story | Outcome |
| --- | --- |
| A mirror runs 2% of the time, under four loaders | 174 bulks, none refused. All were there once the node was destroyed |
| A node is gone, and all others restart | Among eight, its mirror answered within 8 s. Among three nobody did, as the quorums say |
| A new charter while the node is behind. Its mirror is up, down, wiped or dropped, or members change in turn | The node waited, and said why. Nothing was lost |
| A copy is vouched for while its original is cut off, among 2, 3 and 8 | The original stopped answering long before the copy wrote |
| An embargo ends while the node is sealed or down | The mirror took the lead unasked. With none, searches were refused, but at 0.3.0, as documented |
| A hosted mirror meets its node only through relays. The host and each relay are killed, and the node is wiped | All 476 writes were there. They paused for up to 5.1 s |
| A slow listing across a change of the lead | Cut off before its deleted record |
| A cursor across an upgrade, a loss and a purge | Went on, 410, 410 |

All 25 scripts of the wrong answers, outages and refusals of 0.3.0 hold, and 11 of 16 older ones for mirrors. Of the rest, members-11 is a known false alarm, and members-8 had no verdict before.
The set-ups of members-1, -9 and -13 are now impossible: they need a write to fail without the mirror, or to succeed without witnesses.

**A wrong guess.** The register's rewrite seemed the likeliest to lose a write, and lost none. Each bug lay where two features met.

## Scripts with no verdict

Five scripts can no longer set their scene. Stories are in `internal/testing/sim/testdata`, and those not named `paired-` are played both paired and unpaired.

| Script | Its promise | What guards it now |
| --- | --- | --- |
| members-1 | A write that the mirror missed keeps neither the mirror from answering, nor a wiped node from refilling | The story `mirror-lacks-a-failed-write`, with the same steps |
| members-9 | A snapshot with an earlier pledge does not answer while its mirror is away | `unproven-forgotten-setting` for a changed setting. For an alliance that shrank, the new `mirror-away-after-the-alliance-shrank`, whose witness is up for the writes, as it now must be |
| members-13 | A node that is restored from before its mirror acknowledges no write that it alone holds | Unpaired, `mirror-forgotten-by-a-backup` requires the refusal. Paired, the write is acknowledged, and that story did not check that it lasts. The new `paired-restored-node-is-lost` wipes the node and requires the write |
| leads-11 | A zeroed page at the end of a large segment, with zeroed parity, never passes for sound | `index.TestChangesThatCancelOutInTheParityAreDamage` has the refusal, but only in a small segment. The new `index.TestAZeroedTailWithZeroedParityIsNotRestored` has each of the four pages past 4 MiB |
| faulty-L4 | One member's huge filter page costs others no time or memory for each search | `tier.TestAHugePageIsNotCopiedIntoProofs`, at one byte over the limit. It guards the cause: no test measures a planner's time or memory beside such a member |

With the last witness down during the writes of the shrunken alliance, both are refused. The paired snapshot then asks for `vouch` even once its mirror is back, since too many of its witnesses were removed.

## A wrong token

A node that needs no token took a wrong one for none. So `export`, `search` and `count` left out hidden records, and so did a source that follows another node.

| Option | Outcome |
| --- | --- |
| A 401 for every wrong token | Breaks programs of 0.3.0, where anyone may read a public node: one that sends its own node's token everywhere, or sits behind a proxy with passwords |
| A 401 only where records are hidden | Tells the public that some are |
| Commands ask `/readyz` first | Misses a token that is withdrawn between two pages |
| A request header, `Tidewater-Require-Token` | Taken. Commands send it with a token, sources with a password, and the map once it is signed in. A node of 0.3.0 ignores it, and hides nothing |

`TestNoCommandTakesAWrongTokenForNone` guards it.

## Not checked

Wrong clocks at the end of an embargo, loss of power, a lying witness, NAT, a clone with the same machine id, folds of more than 70,000 records, and the tuning for crowded machines.
