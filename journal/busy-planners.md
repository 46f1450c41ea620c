# Busy planners, and machines that stall

**Status: current.** It changes the rules of [swing](swing.md#every-rule-and-threshold-as-built) for a planner's backlog and an owner's stall.

## The problem

[At ten billion records](full-size.md#ten-billion-with-mirrors-it-does-not-pass), a planner that got 110 searches a second completed 34 of 1,818, and its archive spoiled everybody else's searches.
Other searches failed while the machines were 38% idle.

We reproduced it with `tidebench simulate --links sites,noisy,slower=32 --busy-planners`, on 270 members. `experiments/admission/portals.patch` makes it as hard as the real run: 7% of the searches ask every member, and three **portals** get over half of all.
Its halts average 3 to 12 ms, as measured on virtual machines. Those of plain `noisy` are five times as long. Each figure is one run of 4 to 6 s, and no answer was wrong.

| Cause | How we knew |
| --- | --- |
| At a lag of 60 ms a search ended 450 ms early, yet the planner had no price until 80. So it let in every search, and finished none | Traces ended at 235 to 340 ms, with replies on their way |
| A queue in a tunnel is no lag, and had no price at all | Behind a line of 8 Mbit/s with a queue of 1 s, the portals completed nothing |
| A count was priced by its first wave, at 12 asks for 270 | Such searches ran under a price |
| The last replies of a wide search come from the machines that have just stalled, and those fill the panel of 14 | With long halts and machines under a third busy, searches ended at 335 ms, as they do only under the alliance's price |

**The manifests need not have been stale.** A refusal leaves them unopened, so it counts nearly every member as eligible. That would explain the 537.

## No stranger may plan

A member that plans sees the search, and can leave out any archive's records or make some up. To stand behind its answer, the entry node would need every proof and every reply, under signatures that replies do not have.
That is the same packets and more CPU. A hint of the floor would spare nothing in the searches that cost most, since those never fill a page. A redirect would have the client trust a member that it did not choose, and its token is good only at its own.

So only the node's own mirror plans for it, by the one hand-over. It now also gets the searches that the node would refuse for its own sake, in one request and one reply, from up to a third of the deadline away. With mirrors in other sites, the portals' goodput rose from 273 to 316 a second (an earlier build, with long halts).
A portal without a mirror needs cores of its own. Further machines that only plan would do too, but need a role in the roster, and are no better than a larger machine.

## What was built

| Rule | It replaces |
| --- | --- |
| A node follows the share of its time in which something has waited over 20 ms. Under 85% it refuses no ask | A backlog's free first second, and three seconds' memory of a refusal |
| A delay that seven of the last eight members' replies have counts as its own wait. It is read from their dates, against each one's quickest | |
| From a share of a half, new searches have a price by the packets that searches cause, against an allowance that follows the share | |
| Among distant members the target is at least 10 ms, and a node that merely stalls reports at most 20 | 4 ms among 1,000, and 2.5 whenever two lagged |
| There such a node, or a busy planner, ends searches early by twice its longest wait less 100 ms | Up to twelve times its lag |
| An ask goes to the machine that has lately been quickest, work included. The last hedge allows for the other's work and for the margin | Round trip and queue alone. **Only a unit test shows this** |

| Searches a second, in all | 300 | 456 | 914 |
| --- | --: | --: | --: |
| Offered to the portals | 163 | 249 | 494 |
| Good there, before | 125 | 94 | 21 |
| With the price of entry | 136 | 160 | 271 |
| **And the busy planner's margin** | **155** | **212** | **322** |
| Good at other planners, before | 99.9% | 99.6% | 91.4% |
| Now | 100% | 100% | 99.2% |

Behind 10 Mbit/s the portals completed 98 of 240 a second, and 169 of 492, while others had 99%. What gets through is cheap: at 914 the good searches made half as many requests as at 300.
These runs are from before the last change of the distant target, which left a further one at 450 a second unchanged.

### Real processes

40 nodes behind the emulator's three sites. The portal was stopped for 20 ms in every 25, and the others sent 40 searches a second that ask everybody. One run each, before the busy planner's margin.

| Offered to the portal | 400 | 800 | 1,600 |
| --- | --: | --: | --: |
| Good a second, and p99 in ms: before | 405, 297 | 378, 472 | 309, 407 |
| Now | 402, 268 | 367, 235 | 485, 224 |
| The others' good searches: before | 100% | 100% | 90% |
| Now | 100% | 100% | 100% |

Without the distance it completed 575 of 800 for 628, with a p99 of 45 ms for 292. At 1,600 it then had no CPU even to refuse, and completed none, as before.

## What failed

- **A price that follows the share directly** swung every two seconds, and the portals completed 8 to 20 of 150.
- **Counting waits only from 50 ms** gave 183 good for 271.
- **Trusting the share alone** made 6 to 20 replies late in `few slow`, at the onset. A wait of over 80 ms that stands for 100 now ends the lenience.
- **Letting any late step stand back, so that replies are read first,** left one or two late in some runs of that plant, since the step then waited its turn twice. It now does so only after a short wait. At each onset about six replies still come within 100 ms after the deadline, where none did.
- **Counting the waits for disks and shelves** towards the price of entry. Among 25 billion records, a head that was also the busiest planner completed 19 of 1,200 searches, with a lag of 0.2 ms, because its shelves' disks were full. Only a unit test shows the cure.

### All machines at once

We first had a distant node that keeps up report no lag. With machines 30 times slower and even traffic, an overload then went unpriced, since nodes are nearly full long before they are behind.

| Of 1,180 a second | Good | Late |
| --- | --: | --: |
| Before | 41% | 0 |
| No lag reported under a share of 0.85, 0.3 or 0.15 | 9, 16, 17% | 18, 18, 0 |
| At most 20 ms reported, against a fixed target of 11 | 28% | 0 |
| **The same until the price lasts, with the aim lowered once the median is over the target** | 44% | 5 |

The last row leapt from no load, and the others from 400 a second.

## Small writes

They outbid searches only up to one for each ten asks that their node answers. That caps their share of the CPU with no history, and replaces their steeper shedding.
Each cell is good searches and acknowledged writes in percent, in `TestOverload`'s simulation. The cap was not run on real processes.

| | 24 members, writes that flood | 120, steady writes, four times the searches | 300 with the target of 1,000: good a second in the first 3 s |
| --- | --- | --- | --: |
| Before | 73; 42 | 84; 89 | 2,196 |
| One for 20 asks | 95; 36 | 91; 72 | 2,528 |
| **One for 10** | 97; 35 | 88; 82 | 2,577 |
| No precedence, nearly as in 0.5.0 | 93; 34 | 96; 66 | 2,780 |

Among 1,000, a leap to four times the passing rate gave 4,703 good a second in its first 3 s, for 4,116 without the cap. `TestOverload/1000` needs about 4,610. That run left out the test's climb and its first overload.

So steady writes lose seven points. We did not protect a node's usual rate instead, since a trial that starts from idle has none.

## What stands in the way

- A refusal costs about 0.4 ms, most of it HTTP. No price helps a node that cannot afford that.
- In that run, one archive of 25 million records got 1,185 requests a second, on two cores that it shared with five members, and could answer 211. Its `busy` was true, and spoiled a tenth of all searches. Machines must be dealt by the asks to expect.
- The alliance's price still swings, with a period of 0.75 s, at the onset of an overload.
- **Loads into all archives still spoil searches.** Nothing was changed for them. A load that is let in runs to its end, and its merges have no price, so it must be paced inside the store.

## Every defence, as it now stands

[The manual](../docs/how-it-works.md#overload) explains bids, prices and lag.

A node **keeps up** while it is behind, with something waiting for over 20 ms, for under 85% of its time. It then refuses no other member's request, however long it has stalled.
If a third of the members are over 60 ms away, the target is at least 10 ms. A node that is behind for under half of its time then reports little of its stalls, and its searches use nearly all of their deadline.

| Where | Defence |
| --- | --- |
| A planner | A search with a low `min_coverage` asks fewer members, and is not refused. A running search ends if the price leaps far above its bid |
| A busy planner | Once it is behind for half of its time for want of a core, it limits the packets of its searches, and refuses the expensive ones first. That leaves time for gossip and for its archive. Replies that all come late count, so a full line or tunnel does too. Its mirror plans those that it would refuse |
| A planner with a backlog | It refuses searches that have waited over 120 ms, and a seventh of their deadline, to begin. Running ones stop waiting early, so that their replies are on time |
| A saturated archive | It answers `busy` to bids below its own price, and to requests that would wait half their time. A search has one bid everywhere, so all archives and shelves shed the same searches. |
| An archive too slow to say `busy` | While two members lag by over 60 ms, a planner whose requests it keeps leaving unanswered sends it one in 3 s, until it replies. A raised `deadline_ms` always asks |
| Any archive | It serves first the planners that have used least of its time, and answers identical expensive requests once. Requests that run over 10 ms share a few slots, so that short ones can pass |
| An archive that waits for its disk | It runs up to 32 more requests meanwhile, unless a read has waited for over 40 ms. A request's first few waits do not make it a long one |
| A node with under half a core | Clients' searches run before other members' requests, writes, handshakes and background work |
| A load, which is any write of over 32 KiB | It yields first: it is held for up to 10 s, and never refused |
| A small write | It is held for up to 2 s while an overload begins. It then bids like a cheap search, and lower if it is large, so it gets a 503 only after the expensive ones. That holds for one write to every ten requests that its node answers. More bid like expensive searches |
| Slow witnesses | While several members lag by over 60 ms, a node's writes beyond two a second must bid too |
| The links | All share one [paced queue](../docs/operating.md#the-uplink). Needless retries are limited to a tenth of the requests. Queues are bounded, so a paused peer blocks nobody. A host of many members is [sent less](jams.md) while its network is slow |
