# The last check

All of this is of 6dd4d3b. Later commits change only tests, documents and [how the demo finds free ports](bugs/demo-took-a-peer-port.md).

## Clients' records

An independent tester, who wrote none of the fixes, recorded clients' requests with a load script and a checker from outside this repository. There were 25 runs: 2, 3, 5, 8, 30 and 300 members, each with and without mirrors,
two beside members of 228e898, and one overload. They had 1,783 faults, 114,091 acknowledged writes and 365,224 searches. None was repeated or left out. The checker found all 22 violations that were planted in one record.

No acknowledged write was lost, no deleted record was returned, no match was wrongly left out, and no coverage was false. A rule marked `~` is one that the manual exempts, and is counted all the same.

| Rule | Cases | Violations |
| --- | --- | --- |
| comes back after all machines crash at once | 785 | 0 |
| no replaced version is read | 1,420,033 | 0 |
| 404 only if absent: get | 6,910 | 0 |
| 404 only if absent: get after | 3,363 | 0 |
| tokens follow real time | 116,153 | 0 |
| never returned after its delete: cutoff | 233 | 0 |
| never returned after its delete: get | 73,389 | 0 |
| never returned after its delete: list | 37,114 | 0 |
| never returned after its delete: search | 1,430,001 | 0 |
| no match from before as_of is left out | 3,886,321 | 0 |
| as_of is at most 30 s back | 264,633 | 0 |
| coverage adds up | 325,029 | 0 |
| has coverage | 325,029 | 0 |
| a running planner replies, and does not hang up | 266,717 | 117 |
| status is true | 325,029 | 0 |
| a node's own version never falls | 48,902 | 0 |
| no version falls while a node runs | 725,776 | 0 |
| ~ no version falls over a restart | 27,779 | 172 |
| within the deadline plus 100 ms | 265,724 | 147 |
| ~ on time at a planner that is itself paused, stopped or slowed | 15,476 | 435 |
| ~ on time while the recorder itself stood still | 2,404 | 88 |
| complete with no fault, or no UDP | 9,193 | 0 |
| every archive is read whole at the end | 1,573 | 0 |
| reads never go back from a write that is acknowledged in the end | 1,459,043 | 46 |
| takes writes within 90 s of the last fault | 788 | 0 |
| no match up to an after token is left out | 85,774 | 0 |
| no two writes share a token | 11,715 | 0 |
| fan-out and outranking | 325,029 | 0 |
| no sound member is missing as error | 458,412 | 0 |
| an old disk is not ready and takes no write | 1,761 | 0 |
| cut off, a node answers no write | 341 | 0 |
| a write is answered within 5 s | 155,455 | 34 |
| a down node spoils only searches it could match | 18,042 | 0 |
| writes go on with one other machine off | 19,547 | 34 |
| writes wait only about 20 s after a reboot | 1,504 | 0 |
| one of an archive's two machines answers | 6,240 | 0 |
| without its mirror, a node answers no write | 2,682 | 0 |
| no 500, and no 400 for a good request | 766,077 | 0 |
| a removed node takes no write, 30 s on | 3,601 | 0 |
| no record of a removed node, 30 s on | 30,283 | 0 |
| a page shows an archive at one moment | 342,089 | 0 |
| an archive that answered leaves out no match | 583,814 | 0 |
| each record matches, once | 1,430,001 | 0 |
| an excluded archive is not eligible | 417,437 | 0 |
| order | 1,289,819 | 0 |
| only the last page is short | 234,140 | 0 |
| paging repeats and skips no unchanged record | 9,790 | 0 |
| a bucket is exact | 505,753 | 0 |
| a count is exact | 89,728 | 0 |
| buckets add up to the total | 30,493 | 0 |
| numberMatched agrees with a first page | 234,140 | 0 |
| a planner that wakes late returns no records | 56 | 0 |
| one machine's fault costs no other archive | 18,042 | 0 |
| writes go on with no fault, or no UDP | 8,827 | 126 |
| no record from a refused or cut-off write | 1,594,019 | 0 |
| a 2xx has a token | 114,091 | 0 |
| a 503 has Retry-After | 152,621 | 0 |
| 404 only if absent | 7,238 | 0 |
| 409 only if taken | 18,909 | 0 |
| change only if present | 46,009 | 0 |
| insert only if absent | 9,805 | 0 |
| in order of arrival, over 70 ms apart | 196,345 | 0 |
| ~ in order of arrival, under 70 ms apart | 196,345 | 1 |
| no failed write undoes a later one | 120,704 | 0 |
| PATCH is atomic | 22,940 | 0 |
| 412 or changed only if changed | 18,167 | 0 |
| a condition held | 10,069 | 0 |
| one ETag from every node | 163,785 | 0 |
| comes back as written | 1,594,019 | 0 |
| a delete is answered within 13.1 s, plus 3 for witnesses | 29,912 | 0 |
| a get returns the record asked for | 73,389 | 0 |
| /list leaves out nothing | 6,688 | 0 |
| ~ a read goes back from a write that was never acknowledged | 1,459,043 | 991 |

| Violations | Cause |
| --- | --- |
| 1,037 reads that went back | [With a mirror](bugs/failed-write-seen-and-gone.md), from a write that was not yet acknowledged |
| 670 late replies | 425 at a paused planner, and 199 in the overload. For 37 the planner had waited for a core. For nine, whose planner was killed meanwhile, the cause is not established |
| 172 lower versions of other members | A node does not save its view over a restart |
| 160 refused writes | [A reset of witnesses, with a mirror](bugs/reset-stops-mirrored-writes.md) |
| 117 searches with no reply | [A node that reopens its port](bugs/hangs-up-at-a-start.md) |
| 34 writes of 5.2 to 7.3 s | 28 in the overload. The other six had mirrors and several faults, and were no refusals; the waits for witnesses and for a mirror's lease may add up. Neither cause is established |
| Two writes that swapped | They began 0.14 ms apart, and the first was still arriving |

It did not try forged manifests, lying members, clones, real reboots, relevance, or footprints other than points. Archives began with 100 records at most.

## Earlier releases

Folders of lone nodes and of members, mirrors and backups, stopped cleanly and killed, were written by b082417, a09e045, 1a33730, 3b1e79d, 3125d45, d996993 and 228e898. All 56 opened whole.

## The scripts that showed the bugs of 3b1e79d

In one run beside other load, 130 of 143 held.

| Scripts | Why not |
| --- | --- |
| K22, search-7 | No cure is possible: [quorums](bugs/what-the-quorums-cannot-bear.md) and [weights](bugs/weights-not-of-one-index.md) |
| members-11 | A false alarm |
| K3, K10, storage-11, members-8, members-12, operator-14, faulty-L1, faulty-L5 | No verdict, since the fixes defeat their set-up. All eight hold as a tester has adapted them |
| faulty-L6 | [Still open](bugs/long-asks-starved.md) on a busy machine |
| faulty-2 | One page of ten lacked a sound archive. The cause is not established. Six runs on cores of their own then held, as did six of 228e898 |

## Fresh seeds

The aim of 100,000 seeds of each kind **was not reached**, for lack of time.

| Code | Seeds | Failed |
| --- | --- | --- |
| 6dd4d3b, from 800,000,000 | 14,000 of `TestSeeds`, and 12,000 of each other kind | 800008770 of `TestForks` |
| 228e898, from 700,000,000 | 24,000 of `TestSeeds`, and 22,000 of each other kind | The other four below |

| Seed | What happened | Outcome |
| --- | --- | --- |
| 800008770 of `TestForks` | A node and the only witness that had its wider pledge both lost their data, and both operators accepted the loss. A planner trusted the earlier pledge before the node answered again | [Beyond the quorums](bugs/bare-quorum.md); an expected failure |
| 700003587 of `TestClones` | Both holders of a write went back at once | The same |
| 700007533 of `TestForks` | A node pledged `anything` for good | [Partly fixed](bugs/restart-amid-a-reset.md) |
| 700004800 and 700012881 of `TestMirrors` | They reached the limit of 150,000 events. With ten times that they end, and pass, at 181,000 and 164,000 | The limit stands. They pass now only because their histories changed |

A seed's healing hands a node the steward's steps past the check that makes a real node refuse a fork. So the seeds do not show that `steward submit` ends one; [it does not](bugs/fork-stranded-a-member.md).
