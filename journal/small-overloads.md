# Overload in small alliances, and on a few slow machines

**Status: current.**

## The problem

The [controller that cured 1,000 nodes](swing.md) had late replies in the simulation's `few slow` and `crowd`, and on real alliances of 1 to 65. Four of its unit tests had been made easier to pass.

Real runs here are leaps from no load, of 6 to 8 s, with 500,000 records. The nodes have 2 cores of a virtual machine (1 and 8 nodes) or 4 (64 and 65), and the driver has 4 more.
**The hosts' speed changed by up to twice within minutes**, and nearly every cell is one run. Trust only the large differences.

## Where late replies spent their time

We printed each late search's steps, with its node's lag, price and last long pieces of work.

| where | what we saw | what changed |
| --- | --- | --- |
| 64 real nodes | Nearly all began in the first second, at a price of 0, while the median lag was 4 to 7 ms and the busiest nodes stood still for 900 ms | The aim falls in 80 ms, not 300, and the proportional part follows it |
| One real node | Searches waited 90 to 170 ms while the controller's mean was 30. Go starts a few at once, and each of those ended the spell of long waits. With no peers there was no lag, and so no integral | Searches have a spell of their own, on a mean. A node that hears nobody follows that |
| 8 real nodes | The price had to pass 1.8 before any search was shed | The sure funds have no floor |
| `crowd` | A node took a write of 17 ms just after the leap, and sat out 700 to 1,000 ms | A large write is held after a shorter wait. Under a price, the margin is at least 60 median lags, up to 400 ms |
| `few slow` | The busiest slow node needed 90 ms of each second and had 83: 35 to witness, 21 to refuse writes, 12 to refuse searches, 13 for messages | Writes pay while several members are behind |

## What we tried on real nodes

Good a second, then late replies.

| 64 nodes | 1,680 offered | 3,360 |
| --- | --- | --- |
| The start | 1,335; 4 | 1,851; 70 |
| With the changes for a node that hears nobody | 1,487; 22 | 1,982; 97 |
| That with no borrowed threads | 1,493; 0 | 2,009; 0 |
| That with a fixed target of 4 ms | 1,530; 1 | 2,246; 0 |
| The aim falls in 100 ms, and the proportional part follows all of it | 1,450; 0 | 1,930; 1 |
| It follows half, with no floor to the funds | 1,523; 0 | 2,974; 0 |
| It follows half, the aim falls in 300 ms, and threads are lent only from 120 ms | 1,497; 0 | 1,514; 26 |

A fixed 4 ms is simpler and was as good. We kept the higher target, so that a laptop's hiccup does not refuse searches. Without borrowed threads, 8 nodes had 1,098 late against 499.

| one node | twice | four times |
| --- | --- | --- |
| The start (2,160 pass) | 3,613; 732 | 1,606; 23,635 |
| An integral on its own waits | 3,956; 20 | 3,015; 11,085 |
| A spell on the mean, aiming at 10 ms (another host; 2,592 pass) | 2,836; 0, with idle cores | 2,272; 12,679 |
| Aiming at 40 ms (that host, reckoned from 2,160) | 4,128; 0 | 3,483; 0 |

**A planner that does not ask a member that is behind** gained nothing (`experiments/admission/spare.patch`). `few slow` went from 610 late to 484, and a storm on 65 from 60 to 254. Asks were not that member's burden.

## The result

3e203ea and 1a33730 took turns at the same rates. Each line is one turn.

| | 3e203ea, twice | 1a33730 | 3e203ea, four times | 1a33730 |
| --- | --- | --- | --- | --- |
| 1 node, from 2,160 | 4,166; 0 | 4,120; 0 | 4,069; 0 | 1,944; 1,094 |
| the host slowed | 2,309; 0 | 1,566; 0 | 1,291; **18,413** | 645; 6,601 |
| 8, from 1,452 | 2,523; 0 | 2,143; 0 | 2,514; **1,151** | 2,664; 1,080 |
| | 2,367; 0 | 2,439; 0 | 2,998; **317** | 3,503; 0 |
| 64, from 840 | 1,442; 0 | 1,180; 15 | 1,092; 98 | 978; 1,143 |
| | 1,507; 0 | 1,074; 52 | 1,565; 11 | 1,015; 1,027 |
| 65, from 840 | 1,420; 2 | 1,358; 24 | 1,763; 0 | 886; 1,303 |
| 65 in a storm, from 600 | 1,218; 0 | 1,202; 0 | 1,294; 0 | 820; 36 |
| | 1,209; 0 | 1,201; 0 | 1,273; 0 | 795; 14 |

The storm's host had become twice as fast, so its 2,400 is about twice what it could do. While it was slow, nearly the same code gave 663 good and none late at 1,200, and 499 with 382 late at 2,400.
At 0.7 times the rate from 4 s afterwards, searches were normal and 99 to 100% of the writes were acknowledged. On the slowed host neither program managed that for writes.

## The simulation, and a false cure

64 and 65 pass with seeds 1 to 6. `crowd` passes with seeds 2 and 3, and has 3 late replies with seed 1.

`few slow` passes with seed 1, **but only because its passing rate fell**. The test overloads by a multiple of that rate.

| `few slow`, seed 1 | passes | late at four times |
| --- | --: | --: |
| The start | 1,849 | 2,002 |
| Writes pay from a lag of 120 ms | 1,849 | 607 |
| From 80 ms | 2,081 | 280 |
| From 60 ms, with a write's patience halved at 8 KB | 2,081 | 677 |
| **From 60 ms, halved at 4 KB (3e203ea)** | **1,299** | 0 |

In the last row 1.3% of the writes are refused at 1,461 a second, while every search is good. With seed 3 it passes 2,081 and has 410 late. At 8,300 a second the busiest slow node needs more than its share of the core
with no search admitted, so only cheaper refusals or a way for a witness to decline can cure it. The last two rows also have a planner that asks more members.

We kept 3e203ea's patience. On 30 real nodes with 6 cores, run side by side, it and the longer one both passed 2,200 a second and failed 2,500, with 92 and 88% of the writes acknowledged.

## Wrong guesses

- **Lending threads only to nodes that are far behind cut that passing rate.** We removed the rule for it, and 3e203ea's message says so. It was the writes' patience.
- **A trace is harmless.** Ours read the price, which steps the controller, so traced runs took another course.

## Still open

- None of this was run on 1,000 nodes before it landed. The storm on one coast there was not worked on.
- A burst at one node, or one slow machine, refuses nothing. A stall of most of a large alliance for 0.2 s still refuses dear searches, since it looks like the start of an overload.
- Near four times the rate, 1 or 8 nodes on two cores spend nearly all of them on refusals, and replies are late.
