# Releasing records without a message for each ask

**Status: current.**

**Problem.** For a client on another address, owners hold the records of a reply until the planner releases them. It did so by one cancel for each ask, over TCP.
No benchmark had paid for that, since the driver shared its nodes' address. Once it had its own, a search cost 26 to 42% more CPU than a local one.

**Options.**

| Option | Result |
| --- | --- |
| Skip the asks whose reply had no hits | Kept, but by itself it took a broad mix only from 9.9 TCP segments a search to 9.3, where a local client has 3.3 |
| Batch releases for each machine, within a delete's wait of 850 ms | Not built. Among 1,000, a planner makes about 50 asks a second, so it asks a given machine every 20 s. There is nothing to batch, and it needs a timer |
| Each ask says that all below an ID are released, and an owner recalls the rest only while a delete waits | Kept. No message is needed, and a delete waits one round trip more. But a planner that stops can no longer be asked |
| Besides, release unasked within a budget | Kept: 1,000 messages a second for the whole alliance. It bounds the cost, and leaves a planner with ordinary traffic as it was |
| Look for the client's acknowledgement at once and after 50 ms, in place of 0, 2, 6, 14, 30 and 62 | Kept. One or two wake-ups less a search |

`ask/release.go` has the protocol. A release is a fact that stays true, so lost, late and repeated messages can only delay a delete. It names the planner's process, since another with its key knows nothing of its clients.
"No hits" does not count if the ask was sent twice, or if `Undeleted` may have emptied the reply. An owner that holds 260,000 ids asks for every release, as one of 0.3.0 does by saying nothing.

**Cost of a search.** Versions took turns on four cores of a busy machine, with no writes. Segments and wake-ups repeat well, and CPU varies by a tenth. "Budget 1" is each planner's share among 1,000 members.

| 16 nodes, 600 a second, 4 asks each | TCP segments | Wake-ups | Remote, µs | Local, µs |
| --- | --- | --- | --- | --- |
| Before | 9.9 | 14.6 | 1,686, 1,832, 1,614 | 1,342, 1,289, 1,237 |
| Recalls, budget 1 | 3.4 | 12.0 | 1,354, 1,568, 1,471 | 1,262, 1,429, 1,299 |
| And one look after 50 ms | 3.3 | 10.2 | 1,308, 1,379, 1,310 | 1,230, 1,286, 1,178 |
| As kept, with a budget of 62 each (two later runs) | 6.4 | 11.2 | 1,392, 1,491 | 1,200, 1,196 |
| A local client | 3.3 | 8.2 | | |

| 100 nodes, `field`, 600 a second | TCP segments | Wake-ups | Remote, µs | Local, µs |
| --- | --- | --- | --- | --- |
| Before | 12.4 | 16.7 | 2,042, 2,043, 2,149 | 1,715, 1,854, 1,641 |
| Budget 1, and one look | 5.7 | 13.5 | 1,885, 1,822, 1,752 | 1,619, 1,776, 1,616 |

With `field`'s writes, at 300 a second, those nodes spend 8 to 9 ms a search, and no gain showed: 8,918, 8,365 and 8,411 µs before, and 9,243, 8,694 and 9,444 after. Local clients varied as much, from 8,058 to 9,710.
The later builds also have the requests of `wire.Net`. Nothing was measured at 1,000 nodes.

**Cost to deletes.** A delete a second after a search took 4 to 5 ms before. With a recall it takes 6 to 9, or up to 14 with a mirror, since it now looks again after 2 ms and then twice as long each time.
Either role may be 0.3.0's: those took 4 to 9 ms, and once 46.

If a planner is killed, a delete of what it has not released waits up to 9.85 s. `experiments/writeorder/holds.py` kills the planner in use every 4 s, among seven nodes. Deletes over 5 s, of about 120, in three runs:

| Searches a second at that planner | Before | Budget 1, a look after 50 ms | Budget 1, also a look at once | As kept |
| --- | --- | --- | --- | --- |
| 5 | 0, 0, 0 | 0, 8, 8 | 4, 4, 0 | 0, 0, 0 |
| 25 | 1, 12, 12 | | 24, 28, 29 | 0, 4, 0 |
| 100 | 27, 28, 31 | 29, 30, 30 | | |
| Eight clients without pause, a connection for each search | 0, 13, 13 | 32, 31, 32 | | Over its budget, so as with 1 (not run) |

So a planner over its budget is worse than before only if its clients acknowledge at once. Otherwise some reply is always on its way, and no release could be sent for that.
Among 1,000 members every busy planner is over its budget, but one that stops has had a thousandth of the searches.

**Wrong guesses.** I took one release a second to be enough for any alliance, and 50 ms to be too short to matter. The table shows that each was wrong.

**Checks.** Three in four of the simulation's clients are remote, and their pages take up to 8.5 s to arrive. With a budget of 1, three early releases of `experiments/planted/deletes.py` were caught by 21, 38 and 40 of 100 seeds,
and a missing release by a unit test alone. The history checker held every promise with remote clients, without mirrors and with them. A first run with mirrors, which shared its four cores with the other, had one reply 154 ms late, in a stall of that length.
