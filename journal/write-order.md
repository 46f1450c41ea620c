# The order of writes

**Status: current.**

A client sent a 60 MiB bulk, gave up, and then wrote two of its records again. Both later writes were acknowledged at once, and seconds later the bulk
undid them. Twice before we had answered this kind of fault by looking for a hang-up, each time a little later in the request. No moment is late enough:
the hang-up can come while the segment is being written, and a client or proxy can give up without hanging up at all.

All figures are from `experiments/writeorder/races.py`: one node on two cores of a shared machine (load average 28), one run of each build.

| case | 0.2.0 | order alone | **order, and a tie-break** |
| --- | --- | --- | --- |
| 60 MiB bulk, given up after 0.05 to 0.7 s, closed or not | 6 of 6 undone | not run | 0 |
| Small write, closed at once, then another | 70 of 1,000 undone | 3, of which 2 were told 503 | 0 |
| The same, with the node paused | 31 of 100 | 7, all told 503 | 0 |
| Paused, never closed, 0.1 s apart | 44 of 50 | 0 | 0 |
| 16 clients patch one record, 3,200 times | no 503, 1.4 s | **1,406 got a 503** | no 503, 1.5 s |
| A delete after those patches | 10.1 s | 0.002 s | 0.001 s |

## The design

A request takes a place when the node has read its head, with the [earliest and latest](#arrivals-without-a-guess) that it can have arrived, since after a pause the newest connection is served first.
It names its ids once it is read whole. It then waits for overlapping writes that are running or arrived earlier.
If one that arrived later has finished already, it is refused whole with a 503. Finished writes are kept as sorted hashes of their ids, 8 bytes each,
until 15 s before the oldest open request. A request from before what is kept is refused.

The price is that a write to an id in a running bulk waits for it: 0.5 to 1.6 s above, where 0.2.0 took 0.01 s and lost the write.

## Options

**One queue for all writes** is the simplest order, but one upload on a slow line would stop the archive for up to 15 minutes. Not built.

**Dropping only the overtaken records** (Thomas's write rule) would let a slow upload succeed. It is right only if the later write did not depend on what it found.
After a `PATCH`, an insert, or a delete that said 404, the earlier write cannot be placed before it, and a bulk would no longer be all or nothing. Not built.

**Order alone**, with no look at the connection, is the middle column. We had meant to ship it.
But requests that arrive together reach their place in any order, so 44% of the patches were overtaken by a neighbour. The kernel's dates are also only good to 10 ms,
so it sometimes took the abandoned write for the later one. Nanosecond receive stamps would mend that and not the 503s.

**Order with a tie-break,** which was released, treats arrivals within 50 ms as simultaneous, and lets either go second if its client is still connected. A client that gave up and
wrote again within 50 ms has closed the first connection, or else has two writes in flight and can expect no order. So the connection is looked at only when two writes to one id
overlap in time. A write that nobody contests now happens even if its client has left, and a client may close its sending half again.

What no node can order is a request that a network or proxy holds back whole. That is what `If-Match` is for, and why the nginx recipe turns buffering off.

## What came with it

**`PATCH`** held a lock on all writes, and read through a search with a deadline of 10 s, which the next delete then had to wait out. It now reads the store in its
turn and writes on condition that the body is the same. A retry loop on that condition alone was the first plan, but under contention each retry is overtaken by the winner.
Imports plan in their turn too, and name their unchanged rows, since "unchanged" is also an acknowledgement.

**Conditions** are tried before the store's lock, and again under it only for records that have moved. An `ETag` is a hash of the stored body, so it needs no new format.

**Handouts** kept the last delete's sequence in 1,024 slots, so nearly any delete hit a page of 1,000 records. They now keep the ids of each recent batch, and a search
looks only at batches after its snapshot, usually none. Searches of 30 ms for 1,000 records:

| beside | 0.2.0 | now |
| --- | --- | --- |
| 20,000 single deletes of other records | 19 of 25 refused | 0 of 380; median 49 ms |
| One delete of 100,000, which took 2.4 s | no such request | 0 of 61; median 38 ms, worst 54 |

The single deletes took 24 s where they had taken 16. The searches now succeed, and a delete waits when its id shares one of 16,384 slots with a record in their hands.
An exact table there would cost every search a map insert for each record, so it stays.

## A request that is dated late

After the work on [one node's rate](one-node.md), `races.py small` let an abandoned write undo the next in 4 of 5,000 tries, against 0 of 4,000 for an earlier build.
The kernel dates a request only to 10 ms, and we allow it 10 more. So a request that was first read just after the next had finished seemed to be the later one, and
its hang-up was never looked at. That gap was there before; we did not find which change made it show. A write now also counts as a rival if it finished up to 20 ms
before that date, and then 0 of 8,000 were undone. A client that closes its sending half, and writes one record twice within 20 ms, gets a 503 for the second.

## Arrivals without a guess

That date was the time of the socket's last packet, and testers [found four ways](bugs/earlier-write-undoes-later.md) to make it wrong. A request now has two bounds (`port/arrival`):

- **Earliest:** when its socket, or the listener's queue, was last seen empty. A request that net/http had in its buffer already takes the bound of the one before it.
- **Latest:** when the node first saw its bytes.
- On Linux `SO_TIMESTAMPNS` brings the latest forward, and gives both if the head came in one packet. Packets that wait are joined under the last one's stamp, so it is no lower bound otherwise.
  The stamps are on the wall clock, and are dropped if that has moved against the steady one.

Before a write runs, one `poll` looks at every connection (`arrival/listener.go`). That does two things. Whatever is sent after the write's reply is known to be later, on any system.
And requests that arrived before it are found, so it waits up to 100 ms for them to name their ids or turn out to be searches. That wait is what spares concurrent writers their 503s.

Writes run in the order of their latest bounds, and one that is overtaken in that order is refused, by however little. If the bounds of two overlap, neither is known to be the later,
and refusing the second would refuse concurrent writers whose head and body are two packets. It may go if its client is connected and the node looked away for 50 ms at most.
On Linux such a write was still arriving when the other came. On macOS it need not have been.

| `races.py`, on three cores of a shared machine, one run | tie-break | bounds |
| --- | --- | --- |
| Never closed, and another sent at once | 32 of 500 undone | 0, and no 503 |
| Paused, never closed, 1 ms apart | 70 of 100 | 0, and no 503 |
| 16 clients patch one record, 3,200 times (two runs) | no 503, 2.1 to 2.3 s | no 503, 4.1 to 4.9 s |

## No standing timer

For a minute after any write, a node swept its sockets every 20 ms, to keep each earliest bound fresh. A profile of 640 nodes gave that 12% of all CPU.
Safety never needed it: a stale bound only turns a doubtful write into a 503. That takes two connections that write one id within a moment, the second in several packets.
So the timer now starts when two connections' writes of one id arrive within 50 ms, and runs for a minute from the last such pair. The 50 ms are unchanged.

30 nodes on three cores of a shared machine, old and new in turn. Each figure is for one node and one second.

| | before | after |
| --- | --- | --- |
| Idle (`wakeups.py`): CPU; wake-ups | 1.20, 1.15, 1.22 ms; 12 | 1.20, 1.21, 1.30 ms; 12 |
| A write a second at each node | 11.5, 10.9, 13.0 ms; 217 | **7.4, 7.2, 7.8 ms; 72** |
| `field` at 50 searches a second, each run with its own seed, under the first rule below | 10.2, 16.9, 20.6 ms; 128, 185, 180 | 14.9, 16.8, 16.2 ms; 119, 125, 127 |

The last row's CPU is too noisy to show a gain, and nothing was run at 640 nodes.

| when to run the timer | result |
| --- | --- |
| Another connection wrote the id within a second | Built first. Under `field`, whose writers correct recent records through a pool, 7 of 30 nodes started it within a minute |
| **Within 50 ms** | 2 of 30. Chosen |
| Any two writes overlap, or two connections that have written are open | Not built. At peak load a write takes 350 ms, so that would hold at most nodes just when CPU is short |
| Never, by asking the kernel when the first packet came | It does not know: packets that wait are joined under the last one's stamp |
| Never, by proving from the scheduler's counts that the process was not held up | Not built. It needs a thread that wakes for every request |

**The cost** is the first contention after a minute with none. `races.py` ran in turn with 0.3.0, with and without TLS, at MTUs of 65,536 and 1,500, and no acknowledged write was undone.
Its older cases are refused as often as before: never, but for 45 or 46 of 50 under TLS when a pause falls on the end of the handshake. The new case `bursts` has eight idle connections write one record at once, 40 times.
Of the first eight writes, 0 to 2 got a 503, and once 5, where 0.3.0 refused none. None of the other 312 did. Under `field`, with the same seeds, both builds refused 1 of 2,682 writes as overtaken.

### What else wakes an idle node

Of its 12 wake-ups a second among 30 members, by counters in a trial build, the threads' switches and `strace`:

| cause | a second | |
| --- | --- | --- |
| Frames from neighbours, and witnesses' messages | about 6 | The remainder. Each send also asks the kernel for the round trip |
| Go's monitor thread | 4.2 | It follows each timer, and ordinary system calls |
| Gossip's rounds | 1.0 | They carry the beats |
| The witness's lease, and its look for `vouched` | 0.4 | The lease is a promise |
| The store's patrol: the scrub, and a look for a purge | 0.2 | Two goroutines each set it, for the same moment |

None was removed. Only the patrol could go, for a signal from `purge` and a coarser scrub, and by estimate that is under 0.1 ms a second.

## The packages

Dating, order and the permits for deletes shared `api`, and one struct for a connection. They are now `port` (with `arrival`, `delivery` and `socket`), `writeorder` and `permit`.
The two permits are one idea to the sender, `delivery.Permit`, and stay two mechanisms. A delete in this process can find a listing and withdraw its permit at once. A delete on another machine may be cut off from the reply,
so that permit must run out by itself. A lease for listings too would make each delete wait out a hold, and each slow listing search for its own records again.
