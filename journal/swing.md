# Why goodput collapsed on 1,000 nodes, and the controller that replaced it

**Status: current,** but for the rules of [busy planners](busy-planners.md), and [the order in which writes and searches yield](writes-last.md).

## The problem

With 1,000 nodes on one machine, twice the passing rate left 35% of the peak under the [first controller](admission.md), with idle cores and replies 3.6 s late.

We gave each node counters for every quarter second, and settings that could be switched while it ran. All runs are single ones of 5 to 10 s on a 32-core virtual machine, with `field` and its writes.
They have 10 to 30 million records, and not 100. Hosts differed, and the requests of a search halved meanwhile, so compare within a table. Each overload leaps from no load.

## The cause

At 2,800 a second, where 2,000 passed, each half second:

| idle cores | 1 | 0 | 0 | 0 | 1 | 5 | 8 | 9 | 7 | 3 | 0 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Wait at the 20 busiest, ms | 17 | 78 | 243 | 266 | 137 | 9 | 1 | 1 | 1 | 2 | 18 |
| Their price | 0.3 | 1.3 | 4.8 | 7.2 | 7.2 | 5.7 | 4.0 | 2.9 | 2.0 | 1.2 | 0.9 |
| The price that planners used | 0.1 | 0.2 | 0.9 | 2.2 | 4.0 | 5.4 | 5.2 | 4.4 | 3.5 | 2.8 | 2.0 |

**The price swung with a period of 5 s.** A planner starts three searches a second and heard prices only in their replies, so it was 1.5 s behind. Held writes drew nine times, and filled every trough.
With the price fixed by hand and 30% of the writes let in, 4,400 a second gave **3,171 good, with a p99 of 133 ms and none late**, against 1,187. So refusals are cheap enough, and no link or lease was at fault.

The mean lag is only 2 to 3 ms at the passing rate. From about 8 ms the busiest nodes starve: they get 0.2 to 0.3 cores, while their threads together wait 2 to 3 s in each second.

## What we tried

| design | 4,400 offered | 8,000 to 8,800 | peak | late |
| --- | --: | --: | --: | --- |
| The first controller | 1,187 | | 2,000 | 11,923, with a starved driver |
| The same, with all but the busiest 40 nodes at nice 7 | 1,257 | 144 | | 1,682 at 4,400 |
| A price of 4 times the logarithm of the mean lag heard | 2,523 | 975 | 2,000 | 128 at 4,400 |
| That with a median, an alarm passed from node to node, and shedding at owners (`experiments/admission/pressure.patch`, on 134d93c) | 924 | 742 | 2,085 | It swung every 2.5 s |
| Its gain cut to 1, an integral, and a price scale with no idle stretch | 1,693 to 2,458 | The driver was the limit | 1,780 | 50 to 812, nearly all in the first 2 s |
| No alarm; a target by the number of members; gains 1 and 0.5 | 2,852 | 2,365 | 2,350 | 6; 2,603 |
| Gains 2 and 0.8 | 2,833 | 3,348 | 2,350 | 0; 4 |
| **Gains 3 and 1.2, and four borrowed threads** (1cdc779; 30 million records) | 2,761, 2,732 | 3,451, 3,883 | 2,420 | 2, 0; 11 of 88,000, 12 of 352,000 |

After each of the last row's overloads that we followed up, 1,760 a second were all good from the first second. None of 50 sampled nodes saw a silent member after 36 s at 8,800, and none of 581 checked answers was wrong.
The first two seconds of an overload are still below the peak. At 8,800 the dearest kinds get 7 to 12%, and writes 14 to 17%.

By itself, ending a search whose bid the price has left behind cut late replies at 8,000 from 105 to 16. A write reckoned twice as dear gave 2 to 7% more good searches.

## Wrong guesses

- **A steep price on a long average is calm.** It falls by gain over memory, 4 units a second, whatever the load. With half a second of delay that is seven times the load before anything shows.
- **The scale of the price does not matter.** The first four units shed a third of the load, and each later one over half. An integral slow enough for the latter took seconds to cross the former.
- **Small alliances can bear a longer median lag.** The simulation agreed, and we landed that. On real processes it was worse than the first controller: the kernel leaves half of the nodes with little lag while the rest starve.
  So the integral now aims at 2.5 ms while two members starve. Good a second at about twice the passing rate, with late replies:

| | first controller | 1cdc779 | 1cdc779, on another machine | with the lower aim, on that one |
| --- | --- | --- | --- | --- |
| 8 on 2 cores | 2,225; 0 | 1,678; 39 | 2,338; 0 | 2,120 to 2,366; 0 |
| 64 on 4 | 1,574; 20 | 1,113; 71 | 1,025; 42 | 1,584 to 2,124; 0 to 26 |
| 65 on 4, a storm | 808; 42 | 360; 83 | 644; 23 | 1,195 to 1,330; 0 to 11 |

The ranges are over four nearby settings. At four times, the three gave 2,358, 1,790 and 1,388 good, with 138, 292 and 362 late. **The lower aim was not run on 1,000 nodes, real or simulated.**

As landed (aca2e44), it also needs the two to lag by twice the median. Its one run shared the cores with other work, at a load average of 120. Twice the rate gave 2,304, 1,267 and 903 good, with 0, 46 and 3 late.
Four times gave 3,568, 674 and 923, with 0, 442 and 146. Searches were back to normal within 3 s, but only 66 to 89% of the next 6 s of writes were acknowledged, save once. That needs a quiet machine.

## The simulation

Its turns of 3 ms gave the busiest process ten times the share of any other. A `Fair` machine makes a process sit out what it has overrun. On 400 members and 6 such cores (`TestOverload/crowd`),
the first controller has about 400 late replies, and its goodput fell in one run of three. 1cdc779 has 3 to 8, so that plant still fails. The simulation shows the starving, but not the whole collapse.

On ordinary machines 1cdc779 passes with 1,000 members, in a storm too, and in 30 of 32 runs over 16 seeds with 64 and 65. The other two have one late reply each.

## Still open

- A storm on 1,000 real nodes kept 79% of its peak at twice the passing rate, and 37% at four times. Halving the target gave 2,199 good against 1,778 in an earlier run.
- With a few slow machines the simulation keeps 115 to 235% of the peak, but replies are late at those machines. We think that they drown in their work as witnesses, which no price covers. Real separate machines were not run.
- Among 64 members or more, a stall of most of them for 0.2 s now refuses dear searches, which the first controller let pass.
- A load driver needs about 150 µs for each request, so four cores of its own at 8,800 a second. With fewer it sends in bursts.

## Every rule and threshold, as built

Every ask and reply names its sender's lag: how long messages wait there for a CPU. From the median of the last 14 members heard and itself, each node sets the alliance's **price**,
from 0 to 7. It is 0 while that median is under a target: 40 ms for up to 10 members, 16 ms for 64, and 4 ms for 1,000. Above the target it rises at once, and then goes on until the lag is back.
While two members lag by over 25 ms and twice the median, the target falls to 2.5 ms. A lag heard over 100 ms ago counts for no more than the highest heard since. A node that hears nobody goes by how long its own searches wait to begin.
A node whose own work waits over 80 ms also has a price of its own.

So no one member's reports refuse a search, and a saturated machine costs only the searches that ask it. But among 64 members or more, a stall of most of them refuses dear searches even if it lasts only 0.2 s.

| Where | Defence |
| --- | --- |
| A planner | Gives each search a **bid**, from the size of its first wave and one random draw, and refuses it before it sends anything if the price is higher. So cheap searches go first, but one in 50 runs at any price. One with a low `min_coverage` asks fewer members instead. A running search ends if the price leaps far above its bid. |
| A saturated owner | Answers `busy` to an ask whose bid is below its own price. All the asks of a search have one bid, so the owners turn away the same searches. A wait that only one other member has raises only that member's price. Its lag does not count while the others have none and its asks take under a tenth of a core. It also turns away an ask whose time ran out unread, or half of it in a standing backlog. |
| A backlog | Once waits have been over 20 ms for 50 ms, a search that waited over 120 ms to begin, and a seventh of its deadline, is refused if it needs any member, if only for the date. A running search ends early by three to twelve times the lag. Under a price that is at least 60 times the median lag, up to 400 ms. It is at least twice the longest recent wait for a core. But a nearly idle machine that often stands still, among calm and distant members, refuses nothing, and ends early by three times its usual wait. |
| A node whose lag is 80 ms, or where a request has waited 120, and that has under half a core | Lets clients' searches go first. Asks, writes, handshakes and background work wait until those have had a turn, and then run for half as long as that took. So do messages, from 120 and 300 ms. After a wait of 20 ms, work also stands back whenever no request has had a turn for 80. A node that gets only writes does so only once a second. |
| A refusal | If over 128 manifests are left to open, they stay unopened and count as eligible. With `explain` they are always opened. |
| An owner | Serves planners in order of the time that each has used, and each one's asks by deadline. Replies `busy` at once if an ask would wait half its time. Answers identical costly asks once while nothing is written. |
| A long ask | After 10 ms it needs one of a few places, which members share equally, and the other workers stay free for short asks. It is cancelled if its search ends with over 750 ms to spare, as when the client of a long search hangs up. |
| A write | Bids like a very dear search, and less the larger it is, against both prices. At a node that has searches or asks, it also loses if it has waited 40 ms to be read, falling to 4 ms as it nears 32 KB. It is then held, and tries again for 2 s before it gets a 503; at once, if the overload has lasted that long. One of over 32 KB is held, but never refused. |
| Slow witnesses | While several members lag by over 60 ms (2 of up to 36, 11 of 1,000), a node's writes beyond two a second bid against a price that follows that lag. |
| The links | Share one [paced queue](../docs/operating.md#the-uplink): short replies, gossip, asks, long replies, and then filter layers. Retries that prove needless are limited to a tenth of the requests. Each queue is bounded, so a paused peer blocks nobody. |
