# Fair shares for clients

**Status: current.**

**Problem.** Admission prices a search by its asks, and knows no clients. One client that pages on many connections raises the price for all.

**Measured** with `bench/shares.py`: 5 nodes with 5 million `field` records on 3 cores of a machine at load 130. A visitor sends 20 searches a second. Three turns each, of 8 s, so each p99 rests on two searches.

| Heavy client | Before: visitor answered; p99 ms | With shares |
| --- | --- | --- |
| None | all; 19, 18, 21 | all; 17, 18, 14 |
| Pages of 1,000, 8 connections | all; 153, 210, 154 | all; 49, 29, 35 |
| The same on 80 | 7 of 255; 276, 270, 768 | all; 48, 50, 37 |
| Counts on 80, one turn | 109 of 113; 69 | all; 23 |
| Cheap searches on 80, one turn | all; 91 | all; 28 |

The aim was a p99 at most doubled. Beside large pages it is 1.6 to 2.9 times, since nothing interrupts the one page that runs. The heavy client on 8 connections gets half the pages that it did.
A turn costs 250 ns and no allocation.

**What each rule is for.**

- *Favour.* A visitor's first search meets the price that a lone client has built up. It gets admission's lucky ticket, at most eight at once.
- *Counts of the last seconds,* since [searches that are refused at once](bugs/light-client-in-an-empty-gate.md) leave the gate empty.
- *A lane for large pages.* Their work queues at the owners, in the planner's one line, where the planner sees no wait. Alone, the lane took the visitor's p50 from 30 to 17 ms, and the p99 from 145 to 34.
- *A rest after a large page* took the p50 to between 4 and 12 ms, and left the p99 as it was.
- *A window for the others,* halved when a light client waits for a core.
- *Rounds,* without which [a node with one core](bugs/light-client-lay-unread.md) sees one search at a time.
- *Holding a 429 for 100 ms,* or a client that retries at once would spend the node on refusals.

**Not built.** A fixed limit for each client, as ERDDAP has, would throttle a portal whose searches only wait for long links. Halving on any refusal would let one busy archive do the same.
