# Two processes with one mirror's key

**Status: superseded** by [register](register.md), except for a mirror that is not paired.

A mirror that had been level with its node answered until the witnesses told it of a later write, and it asked them every 3 s, and only while its node was away.
So a copy of its folder could take over the link, and the first process went on answering. The simulation had no such fault. We gave it two:
a copy that takes the link (`Overtake`), and one that the node never meets (`Stray`). A story then returned a deleted record, and 2 of 150 seeds left out an acknowledged one.

## Options

All but the last are reasoned, and were not built.

| option | why it lost |
| --- | --- |
| The rule for a node's copies: take over only from a process that is known to have ended | It needs an operator after a crash and a move. A node's copy must be stopped, since it writes. A mirror's only reads, so it is enough that it falls silent, and that needs nobody. |
| The pledge names the process, and each restart is a drop | 40 s without writes at every restart, and a mirror that restarts while its node is down could never answer. |
| A new pledge for each process that the node meets, and a lease that ends with the old pledge | Our first plan. It misses the stray: a copy has the newest pledge too, passes its check while the node is idle, and the node never learns that it exists. |
| Witnesses lease to one process at a time, and only that one may confirm writes | No change at the node. But writes would need the mirror to reach a read quorum. Among three members that is both witnesses, where a write needs one. |
| **Witnesses lease to any process that lacks nothing, and list their leases in each receipt** | Taken. |

Read and write quorums overlap, so a process has either been told of a write, or is in one of its receipts. The node holds the reply until that lease is over, and
a delete until the longest search after that. A witness keeps two leases for each ward: the latest, and the latest of any other process.

Under `area`, and in an alliance of two, there are no receipts. But there a stray never answers, since only its node can call it current. So the third option is enough, and we use it there.

Nothing is saved. A witness that starts reports a lease for any process, and so does a node that starts or changes witnesses. That changed no file's format, and costs a wait of up to 3 s
each time. A node sends its addenda to witnesses with no such lease first, so one witness's restart costs nothing where there is one to spare.

A process that a witness has found behind asks that witness for no more leases. Otherwise a forgotten copy would hold every write for 3 s, for ever.

## What it costs, and what was checked

Each mirror sends six inquiries a second. It no longer answers without a read quorum, even while its node is up. In an alliance of two, a node with a mirror takes no write after a start until it has reached its partner once.

On real processes, with a stray copy behind NAT, two writes took 2.5 and 2.1 s in place of 9 ms, and 72 of 72 gets found them. 5,000 new seeds passed, as did a real history of 14 nodes with partitions.
A node of 1a33730 worked with a new mirror, and the reverse, among old witnesses. Such a mix is not fenced, so [planners no longer ask that mirror](bugs/mirror-copy-among-old-members.md).

`experiments/planted/mirror.py` plants six faults in the leases. Stories find all six, and 48 seeds two. For a while two earlier faults were found by nothing, since the lease covered for them in every story:
a planner that asks a mirror which nobody vouches for, and a mirror that forgets the searches before its start. Both rules are still needed, and not only beside members of 1a33730.
Witnesses that were reset and cut off go on giving leases, and without the first rule `mirror-left-with-reset-witnesses` returns a deleted record. A process that reopens its store keeps its lease
and forgets its searches. No story reaches that, so `TestADeleteWaitsForSearchesFromBeforeTheMirrorOpenedItsStore` pins the second.
