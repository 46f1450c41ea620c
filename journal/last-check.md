# The last check

**Status: a record** of the code of its time.

A tester who wrote none of the code recorded clients' requests and replies on real processes, under load and faults, and judged them against each promise. It found no lost write, no deleted or hidden record in a reply, and no false elimination.
It found one outage: [a bulk on a thin line deposes a paired node](#a-bulk-deposes-its-node).

## The promises

| Source | Promises |
| --- | --- |
| The aims, and [promises](../docs/promises.md) | Saved. Deleted. No false elimination. True coverage. Versions only move forward, and forgeries are rejected. On time. Faults cost only time, and an old disk catches up before it answers |
| The same page | Reads never go back. Writes apply in order. Hidden records stay hidden. `/changes` skips nothing |
| [Querying](../docs/querying.md), [counting](../docs/counting.md) | Pages, orders, counts, buckets and stats are those of one index over the archives that are not missing |
| [Pledges](../docs/pledges.md), [shelves](../docs/shelves.md) | One machine's fault costs no other archive. A mirror or the other shelf stands in. Machines heal unaided |
| [Joining](../docs/joining.md) | A newcomer's records are found, and get no 404. A code admits one folder |

## Method

There were 43 runs on five shared cores, with folders in memory. The builds were e8f8de0b to 186ed76e. The recorder and its judge are the [outside checker](check-of-fail-over-and-shelves.md#method), which shares no code with the nodes.
It now also judges orders by a property or a distance, stats, and three readers of `/changes` after each last page. With one second's records taken out of a history, that last rule failed 226 times.

| Part | What ran |
| --- | --- |
| Sizes | 2, 3, 8 and 30 members with and without mirrors, eight pairs with shelves, and 300 members without mirrors, tuned as a crowd |
| Faults | Kills, pauses, cuts both ways, one way or of one protocol, and old, empty and destroyed disks. A machine was jammed into probation, and its partner then killed, paused or wiped |
| Links | The emulator's thin lines and three sites, with 40 to 60% behind NAT, and relays killed. 60 processes on three hosts, with faults of whole hosts. A hosted mirror and its node, each behind a symmetric NAT |
| Orders and stats | A scan of 64,000 records with odd values, over 128 properties, poles, the antimeridian and hidden records. It paged across nodes, through shelves and a take-over. One archive died just after it took extreme values |
| Tiers | A scan of 146,500 records by words, prefixes, ids, areas and times. Three archives of 27,000 records or more changed their lead amid deletes, embargoes and a purge. Their machines shared a tier at 11 of 16 kills |
| Joining | Newcomers among 3 and 8 wrote at once and died, while a planner was cut off or paused around the admission |
| Others | Searches handed to a mirror. Unpaired mirrors beside a witness of 0.3.0. The scripts of [the earlier bugs](check-of-one-register.md). One run of `tidebench nemesis` |

## Cases and violations

A case is one test of one rule, so a reply or a record can be several.

| Promise | Cases | Violations |
| --- | ---: | ---: |
| Saved: no acknowledged write is lost | 3,628,583 | 0 |
| Writes are atomic, in order and conditional | 2,307,400 | 0 |
| Deleted: never returned | 3,442,501 | 0 |
| Reads never go back | 1,950,509 | 0 |
| No false elimination, by as_of and after | 1,975,305 | 0 |
| True coverage | 490,516 | 0 |
| Versions only move forward | 1,988,781 | 0 |
| Hidden records | 81,288 | 0 |
| Pages and paging are exact | 2,719,861 | 0 |
| Orders by a property or distance equal a scan | 2,318 | 4 (a) |
| Stats are exact | 27,743 | 13 (a) |
| Counts and buckets are exact | 454,156 | 0 |
| /changes skips nothing | 276,919 | 0 |
| An old or cut-off machine is not ready, or takes no write | 852 | 0 |
| Joining | 42,525 | 0 |
| No crash, and no 500 | 546,723 | 0 |
| The project's own judge: all but time | 4,957,330 | 0 |
| On time | 116,490 | 39 (b, c) |
| On time, while the recorder itself stood still | 1,254 | 1 (c) |
| Writes and deletes are answered in time | 53,995 | 1 (d) |
| With no fault, searches are complete and writes go on | 16,008 | 80 (b, e, f) |
| One machine's fault costs no other archive | 31,912 | 102 (b, e) |
| A mirror or a shelf's twin stands in | 12,798 | 1 (g) |
| Heals unaided | 1,903 | 0 |

- (a) Whole numbers within 2,048 of 2^64, which the scan rounded down to a float and the nodes rounded up. Those between 2^53 and 2^63 are rounded down. The scan's later run avoids the first kind, and had none.
- (b) 19, 10 and 86 are from the first run of 300. All 106 that were listed came in the ten seconds after the recorder sent all 300 a write at once, which overloaded five cores. A second run spread those writes out, and had none.
- (c) 18 are from `tidebench nemesis`, among six other runs. In the five that were read, the whole node stood still for as long as it was late. Three others were 14 to 95 ms past their allowance, and are **unexplained**.
- (d) A 503 came after 15.6 s, among two pairs with three faults in a row. The 15 s are the checker's own limit.
- (e) 3 and 16 are [the bulks on a thin line](#a-bulk-deposes-its-node).
- (f) 67 came just after UDP alone was cut. For one node that lasted under a second. For a host of 20 processes it lasted 2.6 s in one run, and 10 s in one of a later build. That difference is **unexplained**.
- (g) One search lacked an archive 3.3 s after its node was cut off, about when its mirror takes the lead. **Unexplained.**

## A bulk deposes its node

With no fault, a paired node behind NAT with an uplink of 7 Mbit/s lost the lead over one bulk of 130 KB. Three of four bulks of up to 800 KB got a 503, and a client that kept retrying needed 99 s for one. Nothing was lost.
The network is `tidebench emulate --nodes 8 --mirrors --links thin,nat=60 --world 4851`. Without mirrors all four passed, as they did in another world with the same uplink and no NAT.

The cause is not proved. A paired node sends each entry to its mirror and six witnesses, here partly through relays. That probably delays the replies by which it keeps the lead.

## False alarms

These are left out of the table.

| Alarm | Why it was none |
| --- | --- |
| After a last page of `/changes`, a record was at a version from before `as_of`, 7 times | Each was written again after `as_of`, while its window was open. The promise leaves such records out, and so does the rule now. Where that was followed up, the next request mended it |
| Orders and counts ignored values in a list within a list, or in a list of objects | Those are no values for filters either. Two runs of the scan were dropped for this, and for the rounding of large whole numbers |
| A 410 from `/changes` with no loss, 299 times | The archive's node ran 0.3.0 and its mirror this release, which cannot tell what changed |
| Six 429s, and 400s | The judge knew no fair shares. The recorder sent `near` with another order, and new parameters to 0.3.0 |

Twice, 300 nodes that the recorder started itself took no writes within 200 s on five cores. Started by `cluster up`, they were ready after 98 to 172 s.

**A wrong guess.** The new orders and stats, which nobody else had tried, seemed the likeliest to be wrong.

## Not checked

Forged manifests, lying members, wrong clocks, loss of power, and full or damaged disks. Mirrors among 300, archives of over 70,000 records, an overload, and a mirror that joins by a code.
