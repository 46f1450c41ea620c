# Simulation: the real code under a seed

**Status: current.**

## The choice

| option | verdict |
| --- | --- |
| A model of the protocol | Checks the idea. Most of the bugs below were in the joints between packages, where a model has nothing. |
| Real processes under faults | Needed too, but one lease takes 30 real seconds, and a failure does not replay. |
| **`member.Member` in one goroutine, over a virtual clock, network and disk** | About 0.09 s of CPU for two minutes of an alliance of up to ten, and a seed replays byte for byte. |

It cannot see races between goroutines, since each call runs whole, and it has no TLS or HTTP. Other tests have those. Mirrors, clones and lying witnesses came later,
and so did [the real write and start](stepped-core.md), whose steps can interleave with the tasks.

The model keeps every value that each id was given, with the time of its acknowledgement. A node that answered must show what it had when the search began, and one
that was ruled out must have had no match before `as_of`. Stores are audited at each start, and pledges all the time. When the faults end the alliance must heal within 150 s,
since "always maybe" and "never ready" break no other rule. Each seed draws a few of 19 kinds of fault.

The model excuses what [the manual](../docs/recovery.md#old-and-empty-disks) lists as unseen, [by its own record of faults](bugs/judge-excused-too-much.md).

## Bugs found

| seed | what happened | fix | story |
| --- | --- | --- | --- |
| 12 | With a round trip longer than the time left, the planner slept through its deadline | No wait ends past it | `found-late-answer` |
| 1200, 2897 | The roster lived in the data folder. A wiped member fell back to its first roster, was half of that, and called answers complete | The roster lives beside the key, and a recovering planner does not count itself | `found-wiped-founder` |
| 1457 | After accept-loss a node waited for a new pledge, that for a reset, that for newcomers, and they for the node's manifest | A pledge of anything needs no successor | `found-loss-during-reset` |
| 160, 224 | A reset hid an admission that had not settled, and the two waited for each other | They settle apart | `found-reset-before-admission` |
| 263, 1295, 1598 | A wiped machine set to `anything` took writes unchecked, outside an area that planners still trusted | The mark must show that the setting was `anything` before | `found-wiped-and-set-to-anything` |
| log of 1295 | An unchecked disk told a client that a record did not exist | It answers 503 | `found-absent-on-unchecked-disk` |

The first long run found five more seeds in about 67,000. Each needs two or three rare events to meet.

| seed | what happened | fix | story |
| --- | --- | --- | --- |
| 348743 | A write's sync failed, and so did cutting it from the log. Its delete was told "no such record", and a restart brought it back | A refusal too waits until the log is clean | `store.TestWhatARefusalSaysSurvivesARestart` |
| 371927, 372026, 377332 | A newcomer counted its majority among the members that remained. Removed ones ran on, and made up half of an old roster for a planner that lagged | Every earlier roster must be superseded, each by its own size | `found-removed-member-confirms` |
| the same cause | Removed witnesses went on vouching for a pledge that its owner had replaced with the help of the rest | That commit waits until all earlier rosters are superseded | `found-removed-witnesses-vouch` |
| the same cause | A planner that had missed a reset ruled a node out by its old pledge, and did not list it as missing | No pledge counts unless half of the roster confirms it | `found-reset-unheard` |
| 352288 | A rolled-back founder used an incarnation twice. The network held a later version of it, and ignored the new ones. No answer was wrong, but it never healed | A node that meets such a version takes a new incarnation | `found-incarnation-used-twice` |

The two rows without a seed came from asking who else relies on a removed member falling silent. Both stories gave wrong answers before the fix.
The audit of pledges had excused every node whose witnesses were ever reset, which hid the second. That excuse is gone.

One neighbour was two histories of one incarnation that stop at the very same version, and hide each other for up to 51 minutes: see seed 333840 below.
Another, a lost disk whose witnesses were removed, proved real: see [recovery](recovery.md#when-the-witnesses-are-gone).

Any change of code gives a seed another history, so the stories are what guards these.

## Seeds that never end

Four of ten ranges of 10,000 seeds did not finish. We suspected a loop in a node. In the one that we traced, seed 355840, it was the generator of faults.
Each witness message starts a write or a fault with a chance of 0.1 over the number of *founders*. With few founders and many newcomers,
each admission or reset causes more than one more. That run reached 72 nodes and 377 rosters, and left alone its process took 38 GB.
A small run now fails by name after 150,000 events; the busiest of 7,000 others needed 36,389.
At commit ecd3b3b, of the 6,000 seeds from 356,000, one was given up so (357120) and the rest passed.

## Does it notice?

After the first three fixes, 6,000 seeds passed. We then planted 13 faults, one at a time, and found the seeds nearly blind to pledges: their windows last milliseconds,
and a wrong pledge shows only if its owner then stays dead for a lease while someone searches that spot. So faults and writes now follow witness messages,
two compound faults were added, and pledges are audited directly. That found the last three bugs above.

| planted fault | seeds of 800 that fail, before | after | a story fails |
| --- | --- | --- | --- |
| The planner ignores a witness's newer number | 2 | 196 | yes |
| A restarted witness vouches unconfirmed | 0 | 1 | yes |
| One witness commits a pledge | 0 | 67 | yes |
| A pending pledge does not bind | 0 | 76 | no |
| The mark is ignored | 6 | 8 | yes |
| Witnesses' write sequence is ignored | 120 | 83 | yes |
| A forgotten pledge is not taken up | 24 | 47 | yes |
| Newcomers count toward each other's majority | 0 | 0 | yes |
| A newcomer does not wait | 1 | 9 | yes |
| A widening does not stop the beats | 603 | 52 | no |
| A delete does not wait for searches | 708 | 662 | yes |
| A beat's age is by the wall clock alone | 3 | 10 | yes |
| A lost write's token counts as held | 32 | 49 | yes |

Neither seeds nor stories catch all 13 alone. The harder mix also lost some reach: its frequent pledges make new versions, which hide a missed widening.

## Cost

At 200 nodes, checking signatures was 66% of the CPU. Each head is now checked once for all nodes. One seed with 1,000 nodes then took 2 minutes and 7.4 GB, on a shared machine, and passed.

## 100,000 seeds

Seeds 300,000 to 399,999 ran twice, on virtual machines of 4 AMD EPYC cores. A pass took about three core-hours. **No seed broke a rule about
answers or saved data, but neither pass was clean.** Each seed below replays at its commit with `go test ./internal/testing/sim -run 'TestSeeds$' -seed N -seeds 1`.

| commit | passed | given up | failed |
| --- | --- | --- | --- |
| 071dbea | 99,995 | 301488, 311664, 363488 | 333840, 374272 |
| 0f7b420 | 99,998 | none | 339608, 385680 |

Between the two, the generator learnt to stop following witness messages after 75,000 events. A second reader found that as strict: no check or limit
changed, a run that stays below that count has the same history, and one that was given up is now judged. The witnesses' code changed too,
which gives seeds other histories, so the first two failures are not fixed by being absent from the second pass.

| seed | what happened | fix | story |
| --- | --- | --- | --- |
| 339608 | Three of six members were removed, and each of the rest had to replace a pledge that it no longer trusted. Each waited for the others' manifests to show the new roster, and a recovering node signs none. | The roster numbers come from a [poll](recovery.md#one-poll-in-place-of-three-mechanisms) too | `found-released-by-recovering-members` |
| 374272, 385680 | A founder's whole folder went back to when it was the only member. It refused every peer until the simulated steward chanced on it, as the 150 s ran out. | Members that dial it hand it the roster | `unseen-back-to-alone` |
| 333840 | A founder that was rolled back over and over used an incarnation twice. A relay's delta was refused as forged, most likely because it was applied to the version before it in the other history. | An incarnation's first counter is the clock's microseconds modulo 2 million, so two histories almost never have equal or adjacent numbers | `manifest.TestTwoHistoriesOfOneIncarnationKeepApart` |

For the last, treating every delta that fails its digest as merely missing would also have done, but altered parts would then go uncounted, and equal versions would still hide each other.

With these fixes the model lost two excuses. Any rolled-back planner could overlook newcomers; now only one whose roster has a single member may.
A write outside a forgotten pledge was excused after one rollback; now it takes two and a reset. In turn, healing accepts `anything` from a node that ever had that setting.

### Polls bred faults

The first 30,000 seeds after these fixes broke no rule, but two were given up at 150,000 events (1021488 and 1022752 at 7b886e4), with 65 and 67 nodes.
It was the old chain reaction: the generator follows witness messages, and each start now sent polls too. Among 1,500 seeds with one to four founders, the largest
alliance grew from 33 nodes to 59. The traces also showed the poll asking twice as many members as it needed, and everyone again after each roster. Mending that brought it only to 46.
So the generator follows only messages with a signed stamp, which is nearly the set that it followed before. No check or limit changed.

### A delete on an emptied disk

Seed 1155367 at 0124607 returned a record after its delete. A node skipped the wait for searches that an earlier process had served if its store was empty, since a new node has
served none. But a wiped one has: after accept-loss it said "no such record" at once, while a search of 5 s still held the record. The wait is now skipped only if the folder
shows no earlier start and no accepted loss. Always waiting would be simpler, but would hold up a new node's first deletes for 10 s. The story is `found-delete-on-an-emptied-disk`.

### The third pass

Seeds 1,100,000 to 1,201,999 ran once, on a shared machine, following the main line as it moved. **One of 102,000 failed.**

| commit | seeds | failed |
| --- | --- | --- |
| 7260fd3's witness and generator, on the tree of ten minutes before | 22,000 | none |
| 7260fd3 | 28,000 | none |
| 0124607 | 22,000 | 1155367, above |
| fbbd83d | 2,000 | none |
| a88f7c9, which has the fix | 28,000 | none |

Small alliances seldom pass 16 members, where a start's quorum falls below half. So 1,000 seeds of 24 members ran at 7b886e4, and 12 of 200 at 0124607. All passed.

### The fourth pass

Two fresh ranges of 100,000 each ran once, and **none failed**: from 2,000,000 at bc074b0, and from 3,000,000 at 2c1d97a, whose judge is stricter. Each took ten minutes on 18 to 20 cores.
A third, from 940,000,001 at da132c0, had none either.

### After the last rollbacks were closed

The model lost its excuse for a write outside a forgotten pledge, and holds a sure planner to every write of a member that it does not know. Healing now accepts `anything` from a node that
began to answer after a reset or a removal; [recovery](recovery.md#the-same-three-again) says why. At 2818245, before its last rebase, 6,000 seeds from 5,200,000 passed, as did 300 of 24 members and 15 of 160.

## Slow gossip

`TestMeasureSlowGossip` has 200 nodes, 400,000 records and 10 records written a second per node, and delays each hop of gossip once the network is up. Spread is the time for a version to reach 99% of members.

| delay a hop | spread | nodes asked for a bay, against 2.9 | ratio |
| --- | --- | --- | --- |
| 2 s | 22 s | 3.2 | 1.13 |
| 3 s | 36 s | 5.9 | 2.07 |

The target is at most 2 at a spread of 20 s. Past the lease, pledges are what keeps the fan-out from reaching every node. This has not been run at 1,000 nodes.

## A sequence number used twice

Seed 422646265: an append to the log failed but reached the file, the folder was copied, and the next write took the same sequence
number. Restored, the copy passed for holding that acknowledged write. A new incarnation after each failure would have stopped a node with a
full disk from answering, so an empty batch now takes the failed one's number. Four tests of the store had expected the number to be reused.

## After witnessed writes

130,000 seeds of `TestSeeds` and 14,500 each of `TestMirrors` and `TestForks` gave six failures. `checkAbsence`, which stops a node after the healing and requires that the others can judge it,
had also been given two excuses, without which 2 of 17,000 more failed. Both excuses are gone.

| Seed | What happened | Outcome |
| --- | --- | --- |
| 266128 | A founder's whole machine went back to when it was alone, and was cut off. It acknowledged a write, and the others ruled it out | [No protocol can avoid that](recovery.md#a-lone-founder-rolled-back). The judge exempts exactly this case |
| 292327 | A witness never listed a paused node. We blamed the reset 9 s before. It was a storm 30 s before: messages held back by the network kept arriving, and each passed for a sign of life | A message that a later one has overtaken no longer counts |
| 29893, 31939 | A node stopped while it changed witnesses, or just after one of its two had started | [The old witnesses go on vouching](witnessed-writes.md#handing-over). An owner tells a witness as soon as any message shows that it has restarted |
| 222465, 6353 | A node that others had checked was left alone, met new members, and forgot that check. It pledged `anything` for good | Fixed in the node |
| 1060471 | After a spell of slow gossip, an addendum was pulled 2 s after the lease had ended | Fixed in gossip |
| 1116432, 1166240 | A node that started alone first met others after its witnesses were reset or removed, and pledged `anything` | Safety needs that, as at any start. The model allows it only at that first meeting |

## Do the stories pin their bugs?

The list of seeds that once failed had come to test nothing, since each change gives a seed another history. `TestSeedsThatOnceFailed` now plays the stories `found-*`, and
`experiments/planted/found.py` takes out each fix in turn. At first **7 of 22 tests still passed**, five of them old ones:

| test | why it passed | now |
| --- | --- | --- |
| `found-removed-member-confirms` | A later wait of 30 s covered the moment at which the story wrote | It writes after that wait too |
| `found-loss-during-reset` | The poll of rosters had cured the deadlock a second time | It also plays an alliance of two with the partner off. That showed a bug: `vouch` did nothing there, since such a node stays under its first pledge |
| `found-reset-before-admission` | The same, and nothing else needed the fix | The fix is deleted; the story stays |
| `found-late-answer`, and the store's test for 348743 | The fix had moved, or a later one covered it | The fault is planted where the code now is |
| The new story for 1060471 | It left too much of the lease | Found by trying 60 timings against both builds |
| The new story for a witness's start | We had guessed wrongly that readiness came too early. A wiped witness knows no wards to wait for | That change is dropped |

All 21 that have a fix to take out now fail without it.

## The fifth pass

At 2b5221c, **1 of 100,000 fresh seeds failed** (from 8,000,000), and none of 4,000 each of `TestMirrors` and `TestForks`, of 200 with 24 members, or of one with 1,000.
26,000 more after its fix gave two others. Each has been mended.

| Seed | What happened | Outcome |
| --- | --- | --- |
| 8067104 | A node that pledges `anything` for good stopped while it changed witnesses | Such a pledge is handed over too, where writes are witnessed |
| 9104917 | Under `anything`, a machine that was rolled back twice began an era under an incarnation that it had used. It then claimed to hold a lost write of that incarnation: **a wrong answer to `after`** | A token from before its era's start is not held. That was [only part of the cure](#tokens-that-two-writes-share) |
| 9007536 | The healing was declared while a node had yet to leave `anything`, since the model allowed it to stay there. It was stopped in that change | The healing now accepts `anything` only from a node that also says that it is for good. A stop in a change of kind still spoils searches, as the manual says |

## The sixth pass

One of CI's 6,400 seeds failed at 1271e6b, 309457688. A node restarted with the setting `anything`, and took a write while `manifest` was still its pledge. It was cut off, but the echoes for its new pledge were on their way.
At the commit, the waiting write was released as if witnesses had stored it, and a rollback 13 ms later lost it unseen.

| option | verdict |
| --- | --- |
| Report the write as unwitnessed, and acknowledge it | True to the new pledge, but only the judge reads that flag, so this would excuse the history and change nothing |
| Fail the waiting writes | A 503 in a sound alliance, for the first writes after a change of setting |
| Commit only when no write waits | A steady load, or a long write, holds the pledge back |
| **They go on waiting, for the new pledge's witnesses** | One flag. Later writes need none. `found-write-during-change-of-kind` pins both sides |

| Commit | `TestSeeds` failed | `TestForks` | `TestMirrors` | First seeds, in millions |
| --- | --- | --- | --- | --- |
| 238bef8 | 0 of 100,000 | 0 of 4,000 | 0 of 4,000, and **1 of 2,500** in a separate check | 500, 510 |
| 867afbe | **2 of 100,000** | 0 of 4,000 | 0 of 3,000 | 600, 610 |
| ef9a5be | 0 of 88,000 | | | 800 |
| a48b363, which changes only writes with a mirror | | | 0 of 4,000 | 810 |
| 3567047, with the same product code | | | **1 of 10,000** | 31 |

| Seed | What happened | Outcome |
| --- | --- | --- |
| 600039284 | Our first fix above had the write wait for its *old* witnesses. Two of the three had been removed, so it got a 503 | It waits for the new ones |
| 600040131 | Among three, a witness started on an old folder and its replies were lost. Its ward repeated a delta that did not fit, and stopped 22 ms after the cut ended. Nobody could judge it | The first repeat has the whole manifest. A cut both ways at that moment still leaves this, as the manual's table of quorums allows |
| 771300273 (`TestMirrors`) | A write waited for the pledge that fences a mirror's other process. A reset replaced that pledge with one that names no mirror, which ended the wait: **an old answer from the other process**. New writes were already refused for 40 s | A mirrored write fails if its node takes no writes when the wait ends |
| 31008267 (`TestMirrors`) | Two seconds after a node paused, a search that needed it timed out although its mirror was up. The answer was partial, and not wrong | **Not diagnosed** |

Seed 771300273 passed from 867afbe on, only because longer tokens changed its history. We checked the fix on 238bef8. Two of about 23,500 seeds with mirrors failed,
and those have been played far less than the others.

### Tokens that two writes share

We set out to refuse a token that equals its era's start, and saw that this was one case of many. If an incarnation is used twice, every sequence that both eras reach is shared,
and a planner compares the token with a manifest without asking the node at all. `found-token-used-twice` shows it with one rollback and two starts within 4 s: `complete`, with nobody asked and the write gone.
No seed had reported that, since the judge excused every token of such a node.

Eras already have a nonce. Under `anything`, the only pledge that writes before a check, 31 bits of it now fill the upper half of the token's incarnation. No message changes: a planner of 1a33730 finds that
the number matches no manifest, and asks the node. That one ask is the cost, and is why the other pledges keep short tokens. A mirror of 1a33730 refuses such a search.
The judge's excuse now covers only short tokens. Those can still be shared if a rolled-back node's witnesses cannot tell it its last incarnation, as after a reset, and its clock gives the same one again.
