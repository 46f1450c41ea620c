# Asking in waves, and stopping when the page is proved

**Status: current.**

## The problem

A search asked every archive that might hold a match, though a page of ten comes from about five. [Scouts](scouts.md) saved the others their sort keys, but not their messages,
and one paused archive among them spoiled the answer. Manifests now give each archive a bound. This entry is about what the planner does with the bounds.

## One rule in place of phases

The old planner went through phases, and kept its floor safe by a special case: it rested only on records whose owners would never be asked again.
With outranking, a floor that falls would hide records, and there are many ways for it to fall: its archive stops between rounds, its records fail their check, or they are deleted.

The asker now decides nothing for good until the end. At each step it merges the replies, and asks what the page still lacks: a target whose bound reaches the floor,
a reply that was cut at a higher floor, or a record that is not here and checked. It ends when there is none. Waves, second asks, a fallen floor and the insurance before the deadline
are all that one question, the last over the page without the open asks. An archive that fails is outranked like one that was never asked, unless it was caught in a bad reply.

A floor goes to owners only once the replies show a match beyond the page. Otherwise an archive that answered "nothing above the floor" would leave the planner unable to say that a full page is the last.

## One wave, two or more

`experiments/waves/policies.patch`, on 5186d7a, sends each search of the `field` mix under every policy at the same moment of one simulation: 1,000 members, 10 million records,
15 seconds of its writes, about 1,350 searches with no count, seed 7. We chose the policy on seed 101 with 300 members.

```sh
git apply experiments/waves/policies.patch
go test ./internal/testing/sim -run TestWaves -v -timeout 25m -members 1000 -records 10000000 -seed 7 -searches 1500   # 8 minutes, 40 GB
```

Every policy makes 1.8 probes, and every answer was complete. Times are virtual, so they count round trips and no CPU. Sizes grow with the root of the limit.

| One site, round trips of 2 to 10 ms | asks | asked again | waves | sort keys | p50, p99 ms | `subject` | `place` | `latest` | `pan` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One wave | 66.8 | 0.81 | 1.0 | 342 | 11, 40 | 19.6 | 277 | 939 | 83.5 |
| √n, then all | 29.1 | 0.07 | 1.6 | 39 | 18, 44 | 12.5 | 157 | 15.1 | 10.6 |
| 2√n, then all | 29.2 | 0.16 | 1.3 | 48 | 16, 45 | 12.9 | 140 | 15.1 | 14.3 |
| 3√n, then all | 30.5 | 0.28 | 1.1 | 54 | 11, 51 | 14.3 | 138 | 15.1 | 15.0 |
| Doubling from 2 | 26.0 | 0.00 | 3.0 | 19 | 26, 102 | 11.8 | 127 | 13.0 | 5.3 |
| Doubling from 4 | 26.3 | 0.01 | 2.2 | 23 | 19, 95 | 12.0 | 127 | 13.5 | 6.5 |
| **From 4, fourfold until the page is full** | **26.5** | 0.01 | 1.9 | 23 | **18, 79** | 12.1 | 130 | 14.1 | 6.6 |

| Three sites, 80 to 200 ms apart | asks | asked again | waves | sort keys | p50, p99 ms | `subject` | `place` | `latest` | `pan` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One wave | 66.8 | 0.44 | 1.0 | 325 | 207, 437 | 19.7 | 277 | 939 | 83.6 |
| √n, then all | 29.2 | 0.03 | 1.6 | 36 | 294, 441 | 12.6 | 157 | 15.1 | 10.7 |
| 2√n, then all | 29.2 | 0.08 | 1.3 | 44 | 209, 442 | 12.9 | 138 | 15.1 | 14.4 |
| 3√n, then all | 30.5 | 0.09 | 1.1 | 50 | 207, 441 | 14.3 | 137 | 15.1 | 15.0 |
| **2√n with the near ones first, then all** | **28.4** | 0.01 | 1.8 | 28 | **210, 451** | 12.9 | 137 | 15.4 | 11.1 |
| Doubling from 4, while time allows | 30.6 | 0.01 | 1.9 | 23 | 295, 643 | 12.5 | 196 | 13.5 | 6.5 |

What each step gains by itself:

- **A second wave** saves 38 of 67 asks, and across sites costs 2 ms at the median. At 2√n, seven searches in ten never need it. At √n most do, and the median jumps by a round trip.
- **Doubling** saves 2.9 more where round trips are cheap. It is bounded to 100 ms, and stops being chosen once the lag passes 10 ms.
- **Fourfold while the page is short** gives back 0.2 asks for a sixth off the p99. Most such searches never fill their page.
- **Near members first** saves 0.9 asks and a third of the keys, for one near round trip.

**Wrong guess: more waves always ask fewer.** Across sites, doubling asks more than two waves do. Time runs out after two small waves, and the last goes to everyone under a poor floor.

**Wrong guess: the best bounds should go first, unknown ones included.** An archive with no bound is mostly one that is down. Thirty of those would make up the whole first wave, which then gives no floor,
so across sites the second wave goes to everyone. They are now asked at once and take no place in a wave. We found this by reading, and keep it as a test.

**Not a gain: growing with the limit.** Without it the first wave saves 0.4 asks on this mix, where most limits are 10, and `latest` costs 1.7 more. We kept it for exports, whose limit is 1,000, and did not measure those.

No policy is far from the best, because most of what is left is searches whose page is short or whose bounds are loose: `place`, and phrases. Those need better bounds and not better waves.
At 100 million records more pages fill and more archives are eligible; this simulation cannot hold so many.

**Not shown to gain: growing fourfold when a wave is overdue and there is no floor** (`experiments/waves/overdue.patch`, on 7c2beab). On [virtual machines that stall](rate.md), one search in twenty for the latest records asked everyone.
On 1,000 saturated processes of one machine, none of 700 did, with the patch or without, so we left it out.

## CPU

80 processes with 2 million records, 200 searches a second, on a machine that others loaded too. The later build, 9d556ad, also has the new summary and witnessed writes.

| | a09e045 | 9d556ad |
| --- | --- | --- |
| `field`: requests a search | 8.6 | 5.2 |
| `field`: ms of CPU a search, with its writes | 4.1 | 6.2 |
| `standard`: requests a search | 4.8 | 3.5 |
| `standard`: ms of CPU a search, with its writes | 3.3 | 5.1 |
| `standard` with no writes, 60 processes, 1,000 a second, two runs | 1.09, 1.27 | 1.16, 1.31 |

So the rise is in the writes. Searches alone cost 3 to 6% more in an alliance too small for outranking to save much. In their profile, [checking records](faulty-member.md) is 3% of all CPU, and judging manifests 5%.

## Do the tests notice?

`experiments/planted/planner.py -seeds 96` plants one fault at a time.

| Fault | Planner tests that fail | Seeds of 96 that fail |
| --- | --- | --- |
| A bound equal to the floor is outranked | 1 | 0 |
| A short page has a floor | 13 | 90 |
| The floor is the first record's | 15 | 72 |
| A count outranks | 8 | 48 |
| A reply cut by a floor that fell is kept | 0, and 1 since | 0 |
| Whoever failed is outranked by a full page | 18 | 79 |
| Whoever `max_fanout` left out is outranked by a full page | 2 | 15 |
| No next link for those never asked | 3 | 5 |
| A silent member keeps its bound | 1 | 4 |
| A write in `after` does not lift a bound | 2 | 14 |

The fallen floor slipped past a test that was written for it: the replies that it cut had nothing for the page anyway. Random runs do not reach it, since it takes an archive that wins
more records than it sent, and then fails. The simulation misses ties because manifests round their bounds up; the asker's own tests use exact ones.
