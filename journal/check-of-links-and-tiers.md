# A check of links, heads, tiers and the planner

**Status: a record** of the code of its time.

An independent check of [link version 4](link-format.md), [relays](relays.md), [heads](heads.md), [tiers](tiers.md) and [the planner](planner.md), on real processes.
**It found no wrong answer,** and two faults that cost time, both [mended](bugs/copies-behind-nat.md). All runs shared three cores, often several at once, so the timings are weak evidence.

## Method

| | |
| --- | --- |
| Four histories of 120 to 200 s | A recorder and judge that share no code with the nodes. Archives had 400 to 6,000 records, each with a word of its own, and `kept_mib = 0`. NAT was a firewall that drops whatever its host did not begin. In the last three, only a tenth of the broadest searches were judged for what they left out |
| | 14 members: kills just after a write, pauses, kills amid a purge, old disks |
| | 48 writing members, 28 behind NAT: members that can be dialled were killed or paused |
| | 46, with 26 behind NAT and half with no UDP: those faults, and kills just after a write. Once more with 1% loss and old disks |
| A twin | The same odd records went to this release and to 0.3.0, among 9 and 44 members: many scripts, stems, tracks, poles, the antimeridian, years 1 to 9999. Pages and counts had to agree, through kills, purges and a lost `data/summary`. A low `max_fanout` forced the planner to rule out and outrank. Among 44 it made 12,372 probes, and among 9 next to none |
| Scenes | Among 45 members that had each signed 28 versions, two were killed just after a write. Then all others restarted, and an `--outbound-only` member and a node of 0.3.0 joined. Copies of nodes and mirrors with no address ran beside their originals |
| Thin links | `bench/links.sh` with 46 nodes and 60 searches a second: 97.9% good, and 0 wrong of 1,959 |

No metric says which form a head has. That RSA was in use follows only from the count of versions. We also read the code of entries, folds and judgements, and found no hole.

## Promises

| Promise | Cases | Violations |
| --- | --: | --: |
| No match from before `as_of` is left out, by archive | 802,116 | 0 |
| Nor one up to an `after` token; nor by an archive that answered | 14,684; 122,240 | 0 |
| A page agrees with 0.3.0's. Another 572 differed where a write was later than `as_of`, and were not judged | 30,900 | 0 |
| A count is exact | 12,830 | 0 |
| Coverage adds up, and its status is true | 46,103 | 0 |
| No deleted record is returned; no replaced one | 852,068; 842,799 | 0 |
| An old disk is not ready, and takes no write | 66 | 0 |
| With no fault, an answer is complete | 3,539 | 0 |
| A reply is within its deadline and 100 ms | 42,886 | 6, all with a deadline of 100 ms, and at most 77 ms over |
| The same, while the recorder itself stood still | 3,098 | 25 |
| A dead or paused archive that lacks a word spoils no search for it | 759 | 2: a refusal for overload, and [one unexplained](bugs/copies-behind-nat.md#open) |
| The same, while it runs on an old disk | 145 | 7. In the five that we read it was `recovering`, or the planner overloaded |
| From 5 s after a member's loss, no other is missing | 3,080 | 29 |
| A node of 0.3.0 joins after the switch, and takes no dead member for empty | 2 alliances | 0 |
| A busy member's write shows within 12 s, though it is killed at once | 3 | 2, at 12.3 and 12.6 s. `as_of` was true |

Of the 29, one was a refusal for overload, and 28 were in the run with loss, whose cores were saturated. The like run with no loss, on calmer cores, had none. We did not tell the two causes apart.
