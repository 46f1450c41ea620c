# Replies are late in an overload, and at a starved start (open, but cured in most of the simulation)

**Found by** the designers (K19, K20). A review of the fault tests found that those of time had been weakened (E4 to E7).

**How it showed.** At four times its passing rate, `few slow` in `sim.TestOverload` had 724 late replies at 3125d45, and 446 with seed 3. `crowd`, `small crowd` and `few slow, less`
had from none to five, and flipped with any change to the product. `bugs/run late-at-a-starved-start` shows the start.

**Causes.**

1. A search stood in one line with all other work: messages, asks, witnessing and the refusal of writes. At a node with a twelfth of a core, that line was over a deadline long.
2. The margin went by the mean lag, which says little about the longest wait.
3. In the first 0.2 s of a surge no price has risen yet. A write of 60 records is then admitted, and its thread pays for those 18 ms by sitting out a whole deadline.
4. On real processes only, a search that borrowed threads waited for the change of `GOMAXPROCS`, which waits for any collection and stops the world. A trace of a busy node had 29 such stops in 9 s, of up to 178 ms.

**Fix.**

1. Once waits for a core grow long, all but clients' searches [gives way](../admission.md#giving-way).
2. The margin is at least twice the longest wait of the last 2 s.
3. A write of over 8 KB borrows threads as it is admitted. Only nodes that a launcher has tuned borrow any, since others have a thread for each core.
4. A loan is made on another goroutine, and is extended while it is wanted.

The simulation's model of a process follows the first of these, by the product's own rule. Its rates, seeds and costs are unchanged.

**Result.** No plant of under 1,000 members has a late reply. `1000` and `1000 storm` pass too. `1000 few slow` still has 45 late at four times, against 2,371 at 3b1e79d.

On real processes the gain is small, and the machine's speed varied by up to twice between runs.

| | 3125d45 | giving way |
| --- | --- | --- |
| The starved start, with a core shared by 48 busy processes: late of 800, at 200 a second | 182, 425, 61 | 66, 2, 136 |
| The same, of 200 at 50 a second | 10, 0, 11 | 1, 1, 0 |
| 64 nodes on 2 cores at four times their rate: late of 2,400 searches from a second client | 1, 0, 20, 14, 64, 43 | 9, 16, 6, 23, 8, 42 |

These runs came before the last form of the fourth fix, and before the exception for half a core.

The independent tester of these fixes then ran 8 real nodes on one core, both builds side by side. At four times their capacity, 15 of 77,000 replies were late, against 642 at 3125d45.
At five times, for 12 s, there was no clear gain: 12,654 against 18,075 of 288,000, and worse in four pairs of six.
Those builds also [refused more](gave-way-too-soon.md), and that entry has the later figures.

**Still open.** In the last row of the table the busiest nodes have a thirty-second of a core, and spend most of it on refusing writes. At the starved start, a server that only reads each request and
answers 503 is on time, with a third of our CPU. So this is not impossible: a refusal has to cost less, and a collection must not hold up a starved process. One mark phase took 0.5 s.

**Cost.** After one long wait, as after a pause, searches at that node give up on slow members sooner, for up to 2 s. In `storm`, whose one hot node now yields between asks, an eighth fewer answers are good in an overload, and 97% in place of all at its passing rate.

**What failed.**

- `runtime.Gosched` as the way to stand back made the starved start worse. While any goroutine can run, Go looks at its sockets only every 10 ms, so the requests were not in the line at all.
- At first a node gave way however much CPU it had. Beside long asks each message then waited for several of Go's turns, and a flood from one member (faulty-L6) had 80 of 90 sound requests refused.
  A process that gets half a core now never gives way.
  On a busy machine that script then had 21 and 9 refused, against 7 with no giving way and 6 at 3125d45. It allows 3.
- Holding large writes by the longest recent wait, under a price, left the crowds late: those writes come before there is a price.
- No bound for giving way cures the starved start. With seven settings, from 10 to 300 ms and with or without messages, nearly every run had late replies. It is worst where messages never give way.
- Five threads in place of one at the starved start gave ten times as many answers that were no refusal, and 24 to 95 late of 800.

**Test.** `sim.TestOverload`, `node.TestARequestInItsSocketGoesBeforeTheWorkThatWaits`, `admission.TestTheMarginHasRoomForTheLongestRecentWait`. `bugs/run late-at-a-starved-start` is expected to fail.
