# Witnessed writes: judging a silent node by its whole manifest

**Status: current in part.** Addenda, quorums and placement stand. The rounds are now those of the register ([sole-machine](sole-machine.md)), and the pledge `area` is gone ([retiring-areas](retiring-areas.md)).

## The problem

Under `area`, a silent node may have acknowledged anything inside its area, and matches every search that has none. With 2% of 1,000 nodes down,
4% of the `field` searches were complete. Two wrong answers came from the same root, that witnesses heard of a write only after its acknowledgement:
an old folder passed for current among three members, and a second copy of a folder undid a delete. And two majorities of five share one witness, so one liar was enough.

The rules were model-checked first (`experiments/quorums`); [pledges.md](../docs/pledges.md) states them. This page is about fitting them to the product.
All runs were on one shared machine with a load of 25 to 110 on 32 cores, so times are noisy. All pairs but the busier one ran side by side.

## `manifest` against `area`

Real processes, the `field` corpus and mix. "Of the ideal" is the share complete among the searches for which no absent node was eligible while it was up.

| | `area` | `manifest` |
| --- | --- | --- |
| 50 nodes, 1 million records, one killed or paused, five draws: complete | 59.9% | 90.1% |
| of the ideal | 70.3% | 98.9% |
| rare words with no area | 0% | 96.8% |
| writes acknowledged; p50 | 100%; 3 ms | 100%; 6 ms |
| CPU for a search and its five records, at 400 a second | 4.6 ms | 4.7 ms |
| 45 nodes in three sites 80 ms apart: p50 of a write | 9 ms | 104 to 108 ms |
| one site cut off, on the larger side: complete; of the ideal | 18%; 37% | 63%; 99.8% |
| writes acknowledged there | 100% | 100% |
| 2% loss between the sites: complete | 99.84% | 99.64% |
| 3, 4, 5, 8 and 30 nodes, one off: searches that it cannot match, half with no area | 50% | 100% |
| the same from 4 on, after the others restart one by one | 50% | 100% |
| 30 nodes, 10,000 records a second in 1,075 requests: cores | 4.4; 6.0 in a busier run | 6.1; 8.0 |
| 20,000 a second at one of them: cores; p50; writes that found no free connection in a stall | 2.5; 5 ms; 0.9% | 3.0; 13 ms; 2.7% |
| the history checker's faults on 20 nodes, many down at once: writes acknowledged by running nodes | 77% | 57% |
| searches complete there; promises broken | 44%; none | 44%; none |

So `manifest` costs 1.6 to 1.8 ms of CPU for each write request, nearly all in the kernel: four syncs and eight messages. Signing, and assembling the
manifest at the witnesses, are a sixth of it. It wins where a few nodes are down, and is the default. Where a third or more are down at random, it gains no search and loses writes. `area` stays for a node that must write while cut off.

## An addendum keeps its version's number

We planned to give each addendum the next version. At 1,000 a second the 24-bit counter lasts under five hours, and gossip's deltas, which start from the
version before, would never fit. `/network` would also show an owner ahead of everyone for ever. An addendum is instead (version, n), and sorts after all of that version's beats.
The one rule needed is that a version gets no beat after an addendum: witnesses may have gossiped it, and it would hide them. Nearly every write stopped the beats already.

A gossiped addendum has no known age. It inherits that of the last beat, which is true of any later manifest, and so the owner stays fresh until the listings have spread.
In a simulation of 999 members, a search stayed complete at every look from 20 to 78 s after a third of them were cut off with ungossiped writes.

## What a write waits for

One node taking 200 requests a second, witnesses 86 ms away, in the simulation:

| the next addendum leaves | p50 ms | copies sent for 2,000 writes |
| --- | --- | --- |
| when the last is stored | 135 | 424 |
| after a quarter of the usual wait | 100 | 1,892 |
| **after an eighth** | **94** | **3,756** |
| with each write | 89 | 8,059 |

The gap is at least 5 ms, so on a local network it is the first row that applies. The waiting writes drive the rounds themselves, so a write wakes no timer task.

An addendum goes to the quickest write quorum, and to the rest only if one is overdue. Against sending to all six, at 3,000 records a second on 30 nodes,
that took 21,000 syncs in place of 31,700, and 3.12 cores in place of 3.52; `area` took 2.50. The p50 was 19 ms against 16 on the busy machine. When two of the four were paused,
the slowest write took 148 ms against 114. Catching the other witnesses up at each watch made a lone write cost ten syncs, so they now get a manifest only when its filters change, or after a minute.

A witness checks no signature on an addendum. The link names the sender, and a bad one spoils only its own archive. It checks before it gossips one, and in a merge.

## Where the witnesses are

With witnesses drawn blindly and a third of 45 nodes cut off, **no** search was complete and 49% of the writes were acknowledged: a third of the nodes had three witnesses on the far side.
An owner cannot place them by its own round trips, since two far sites may be equally far. So each member names its site after the first member within 15 ms, and publishes that.

The first version spread witnesses over whatever sites it saw. With 1,000 busy nodes in one site, a few measured themselves into sites of their own, and the rest kept moving witnesses to them:
by the profile, about one change a node in three minutes. A site with most of the members now counts as no risk, since nothing is complete without it, and each move doubles the wait for the next.
That also gives the right answer for two sites, where three and three would stop both. The fix has not been measured at that size.

## Wrong guesses

- **That judging a silent node was enough.** The first cut reached 89.9% of the ideal. The planner probes keepers only where that saves a few asks, so it left a dead node eligible to save one probe.
  It now always probes for a silent one: 99.8%, and 63% complete in place of 50%, for 0.3 more probes a search.
- **That no beat for 15 s means silence.** It can mean slow gossip, and every listing is an urgent version that slows it further. A witness now calls on the owner first.
- **That a witness need only ask once after a start.** Three seeds in 9,000 had it abstain for seconds after a cut, and among three members it cannot merge.

## Handing over

Once the witnesses had stored header k+1, none vouched for pledge k, and a node that stopped before its manifest showed k+1 spoiled every search. We had thought that the cure
needed a duty to the old witnesses that outlasts restarts and old folders. It does not, if the commit comes last:

1. The header goes to both sets, with the word that writes still need both. A witness goes on vouching for k. That word is of one process and is kept in memory only, so any restart falls back on the old rule.
2. When both quorums have it, the pledge is chosen, as in Paxos, and the manifest shows it. A witness that holds such a manifest vouches for k+1.
3. When a write quorum of the old set hold one, the node commits, and lets them go.

A witness takes that word only with a number that is new to it. Otherwise a folder restored to mid-change could reopen a handover, and the newer folder, put back after it, would not know.
A stop between 2 and 3 leaves what a rollback of the commit would, which the check already handles. The price is one more round trip for each change, and no format changed.
`TestANodeThatStopsWhileItChangesWitnessesIsJudged` stops a node every 2 ms of a change. Every change is [handed over](bugs/stop-in-a-change-of-pledge.md), whatever the kinds.

## One round trip, and no sync?

A write waits for the owner's sync, a round trip and the witnesses' sync. The target leaves out one of the syncs. The `mark` costs none.

| option | verdict |
| --- | --- |
| Send the addendum while the owner syncs | The witnesses then hold write n, and a start may find n-1. That is a power cut before the sync, or an old folder from just before an acknowledged write, and the two have the same disks. Either sound nodes need `accept-loss` after power cuts, or a loss goes unseen. |
| Send only the summary early | The position still needs its own sync afterwards. |
| Witnesses reply before they sync | A power cut then makes all of a site's witnesses old at once, where the quorums bear one or two. |
| Witnesses keep the record until the owner has synced | No other member may store records. |

So the second sync stays. Both options that overlap fail on two disks that are alike, so we did not model them.

Of the CPU of 8 nodes that only take writes (430 requests a second, a busy machine), witnessing was 30%: the witnesses' syncs 10, sending addenda and receipts 10, reading them 3,
two signatures 2.2, the `mark` 1.6, assembling manifests 1.3. Signing now uses the library that already verifies, 17 µs in place of 31, which is worth 1%. Noting the log's generation in the `mark` less often
would give another, but a witness's old data folder would then count against the one that quorums bear. At 1,000 nodes each takes about one request a second, so there is nothing to batch.

## 99.81% of writes

One draw of 20 killed among 1,000 missed the 99.9%. Its list follows from the seed, and the first witnesses from the roster: a0229 had lost three of its six (184, 565 and 697), and no node had in the four
other draws, which acknowledged everything. With 2% down at random that befalls 1 node in 6,500, so about one draw in seven has one, and the mean is 99.985%. A draw had about 1,100 writes, so this was two.
Such a node cannot replace its witnesses either, since that needs the same quorum. Seven witnesses with a write quorum of four would make it 1 in 190,000, but need five to vouch, which fails more often than four of six.

## Left out

- **Telling witnesses of a shutdown.** The lease outlasts their 15 s, so no search would gain.
- **Two members** get no witnessed writes, since one being off would stop the other. [Another rule](takeover.md) keeps a copy from running beside its original.
- **From `area`** went the hold on a node's first records, and its pledging `anything` while empty or in an alliance under six. Its allowance for loads stays: each pledge is a gossiped version, and an addendum is not.

## What checks it

`experiments/planted/witness.py` plants twelve faults. At first two went unseen by every test, story and seed: a planner that takes any listing, because gossip always brought the
addendum first, and a witness that confirms an outdated process, because its echo stopped that process first. Both now have tests. 100 seeds find only six of the twelve, so the stories matter.
