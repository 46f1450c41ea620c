# The order of writes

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

That date was the time of the socket's last packet, and testers [found four ways](bugs/earlier-write-undoes-later.md) to make it wrong. A request now has two bounds (`api/inbound.go`):

- **Earliest:** when its socket, or the listener's queue, was last seen empty. A request that net/http had in its buffer already takes the bound of the one before it.
- **Latest:** when the node first saw its bytes.
- On Linux `SO_TIMESTAMPNS` brings the latest forward, and gives both if the head came in one packet. Packets that wait are joined under the last one's stamp, so it is no lower bound otherwise.
  The stamps are on the wall clock, and are dropped if that has moved against the steady one.

Before a write runs, one `poll` looks at every connection (`api/lookout.go`). That does two things. Whatever is sent after the write's reply is known to be later, on any system.
And requests that arrived before it are found, so it waits up to 100 ms for them to name their ids or turn out to be searches. That wait is what spares concurrent writers their 503s.

Writes run in the order of their latest bounds, and one that is overtaken in that order is refused, by however little. If the bounds of two overlap, neither is known to be the later,
and refusing the second would refuse concurrent writers whose head and body are two packets. It may go if its client is connected and the node looked away for 50 ms at most.
On Linux such a write was still arriving when the other came. On macOS it need not have been.

| `races.py`, on three cores of a shared machine, one run | tie-break | bounds |
| --- | --- | --- |
| Never closed, and another sent at once | 32 of 500 undone | 0, and no 503 |
| Paused, never closed, 1 ms apart | 70 of 100 | 0, and no 503 |
| 16 clients patch one record, 3,200 times (two runs) | no 503, 2.1 to 2.3 s | no 503, 4.1 to 4.9 s |
