# A planner that wakes from a pause

**Status: current.**

The [history checker](history-checker.md) failed `on time` at planners that had been paused: 75 times in longer runs, and then in CI at 87f09f0.
We had written the first off as a stated limit, since no order of service can bound an unbounded backlog. That was true and beside the point.
Nearly all of a backlog has expired, and only a handful of searches can still be on time. We served exactly those last.

## What the failed history showed

A search with a deadline of 30 ms reached its planner 22 ms before that woke from a 41 s pause. It was answered 117 ms after the waking, behind about
450 older requests and a ping for each expired search. Requests sent after it, on connections that were open already, took under a millisecond.

The replies also came in bursts, with 10 to 30 ms between them. A trace of context switches put the accepting thread in `expand_files` and
`synchronize_rcu`. Linux starts a process with 64 descriptors and doubles the table on demand. In a process with several threads, each doubling waits for a grace period.

## Options

Twelve nodes on four cores took `tidebench record`'s load, and six were paused for 40 s and woken 1.5 s apart. Each found about 370 expired searches.
The other cores of the machine were busy. The figures are the worst of each waking, in ms, from one run of each build. The promise allows 100.

| build | past the deadline, of searches that had not expired | violations |
| --- | --- | --- |
| 87f09f0 | 78, 110, 103, 122, 0, 132 | 3 |
| The table grown at the start | 63, 83, 56, 0, 0, 0 | 0 |
| Newest connection first | 110, 123, 138, 0, 45, 44 | 3 |
| Both | 0, 0, 0, 0, 28, 56 | 0 |
| **Both, and cheaper accepting** | 3, 11, 23, 0, 0, 0 | 0 |

Newest first is no gain by itself. To find the newest, a node must accept them all, and so it paid for every doubling before its first reply: about 150 ms.
With the table grown that took 39 ms for some 1,000 connections. Setting keep-alive only when a connection is served, and plain TCP in place of Go's default of
multipath, brought it to about 20.

Order is also lost if the server may start a goroutine for every connection at once, so the listener yields between those that it has held back.

When all six woke together on two cores, as on the separate machines, the worst went from 592, 459, 334, 445, 303 and 205 ms to 88, 200, 91, 131, 17 and 17.
The whole backlog took longer, 400 to 840 ms against 390 to 720. Both histories held, since a machine that short of CPU is slow to answer pings too.

Not built:

- **Earliest deadline first.** The deadline is in the body, and reading a request is most of the cost of refusing it.
- **Closing expired connections unread.** The contract gives every search a reply with its coverage, and unread, a search looks like a write.
- **Strict order of arrival, over open connections too.** Pings would then wait as well, so the checker would excuse the same late reply. No client would gain.

## What the new order broke

Strict newest first (d21bb09) passed all our runs of a waking node, and was wrong in three ways.

**It starved new connections at a node that was merely busy.** A reviewer put 32 clients that connect for each search beside 100 that keep their connections.
In 5 s they got 165 to 272 replies, against 1,036 to 2,265 before, and waited up to 4.8 s: a listener that yields at a busy node seldom runs again.
Now only a line that has lain for 100 ms is held back, and it shrinks by at least one a millisecond. They get 2,414 to 5,243.

**The oldest waited for everyone.** One of the reviewer's six histories failed `on time`, at a load average of 1,000. The oldest search stood at the bottom of the line for 370 ms,
while its pings went over an open connection and were answered. The checker was right: the node ran, and passed that client over.
Every fourth turn now goes to the oldest. The first case above then gave 0, 16, 0, 0, 36 and 0 ms, and the second 97, 30, 72, 126, 139 and 89.

**An old write would beat its own retry.** A client that gives up on a write and sends a newer one leaves both in the backlog. Small ones used to race, with the older ahead.
So a write is dropped if its client has hung up and it is 100 ms old. The wait keeps clients working that close their sending half at once.
We first looked before reading the body, which missed any write larger than the socket's buffer, since the hang-up stands behind the data.
An abandoned bulk of 3,000 records undid a later acknowledged write in three tries of three, at 87f09f0 too. Looking just before the write begins, it does in none.

## The margin

`.ci/promises`' two runs, with other seeds and the checker unchanged. Three clusters ran at once, on six cores unless stated. The margin is a history's latest reply, past its deadline and beyond the stalls.

| | histories | failed | margin: median, worst |
| --- | --- | --- | --- |
| 87f09f0 | 12 | 1 | 71, 116 ms (of 9) |
| Strictly newest first (d21bb09, 8702621) | 54 | 0 | 41, 63 ms (of 48) |
| The same, held only after 100 ms (20a46d5); on eight busier cores | 6 | 1 | 32 to 45, and 295 ms |
| **From both ends** (cdc6e2e); on 14 shared cores | 24 | 0 | 33, 58 ms |

In four of the worst of the second row, the search had expired long before, and nodes that were starting shared its planner's cores.

**On [separate machines](history-checker.md#separate-machines-again) the check still fails.** There the line takes up to 1.1 s, and a ping is a younger request than its search.
So any order that serves the young first answers the ping before the search, by as long as the connections between them take. Order of arrival failed there too. What is left is to make a refusal cheaper.

## Slowly, not sooner

Every order above served the backlog as fast as it could. That took the CPU from the requests that could still be on time, and it was for clients that had been waiting for many seconds.
So a connection that has lain for 750 ms now goes behind all others, and one is served every 2 ms. `/readyz` waits until none is left.

**The second half is what makes the check pass**, since the checker excuses a late reply while pings stall. A node that still owes replies should not call itself ready, but no search is
quicker for it. So the table also counts late searches with no excuse at all.

Twelve nodes on one virtual machine took `tidebench record`'s load. Six were paused for 22 s and woken together. The checker was not changed.

| | expired searches | violations | sent to them in the next 2 s: late | the worst, ms past the deadline | backlog gone after, ms |
| --- | --: | --- | --- | --- | --- |
| From both ends, on two cores | 950 | 0, 1, 0 | 2 of 258, 2 of 263, 5 of 276 | 113, 219, 211 | 650 |
| **Every 2 ms** | 950 | 0, 0, 0 | 0 of 226, 0 of 220, 0 of 273 | 57, 33, 52 | 1,450 |
| Every 5 ms | 950 | 0, 0 | 1 of 179, 0 of 181 | 123, 2 | 3,500 |
| From both ends, on one core | 1,570 | 4 | 14 of 409 | 491 | 1,250 |
| **Every 2 ms** | 1,560 | 0 | 5 of 343 | 367 | 2,800 |

On one core the rest are late in the first half second, while each node accepts its connections and reads the gossip that it missed: about 100 ms of CPU in all.
On a machine with a load average of 185, the check held too, but 12 of 106 were late, by up to 740 ms.
We did not repeat the run on separate machines with power cuts, nor test a node that starts.

Order of arrival for the stale ones would need no change to `/readyz`, as each search precedes its own ping. But a search of 1.2 s has a ping of 0.45 s, which is fresh and overtakes it.

## A node that starts among 1,000

On [separate machines](rate.md), 484 of 4,000 searches sent in the 2 s after a node opened its port were late, by up to 2.5 s. None was after a waking.

A new process holds no manifests, so its first search asks everyone, and that dials everyone. The gates let 128 dials and 128 accepts run at once, which suits a wait for far peers.
But near peers reply at once, so all were runnable, and Go runs goroutines in turn: each step of a search stood behind all of their cryptography.
Narrower gates would slow the warming of far links. So a handshake now takes one turn to compute, and gives it up while it waits for its peer.

We killed 20 of 1,000 nodes, restarted them together on a few cores, and sent each ten searches a second for 2 s. The builds alternated.

| 20 nodes on | before: late of 400; slowest | with the turn | all ready, before; after |
| --- | --- | --- | --- |
| 4 cores | 314, 268; over 5 s | 40, 64; 2.2 s | 9, 9; 10, 8 s |
| 8 cores | 164, 205; 4.2 s | 27, 22; 1.5 s | 5, 6; 5, 5 s |

That is a sixth as many, and still not none. We did not find where the rest wait. Such a node is also checking 1,000 manifests and all its kept filters, on under half a core.
With a core for each restarted node, none of 400 was late, and none of 80 before the change.
A cold start of all 1,000 on 32 cores took 29 s, against 31. One of 700 on 8 cores took 107 s, against 98 beside it.
