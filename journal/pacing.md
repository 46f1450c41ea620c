# Pacing and retries

**Status: current.**

On thin lines a node sent whatever it had at once. The line's queue dropped it, and each lost request was chased over TCP into the same queue.
Now all that a node sends leaves through one queue, at a rate that it finds, and a lost datagram is sent again as one. [The format](link-format.md) has a page of its own.

**Pacing cures the drops, and the writes. For searches it gains less than the model's 7 points:** with the new planner, half a point on the profile and one and a half on cut lines.

## The design

- **One rate for the node.** A pair exchanges once in several seconds, so a window for each connection would never learn anything.
- **The rate is calculated, not searched for.** After a burst the node pings two near members, whose kernels time the arrivals. If B bytes left in the time T before a ping that waited W, the line carries B/(T+W).
  With no wait the rate may rise by a quarter, and with 30 ms it falls to nine tenths of that quotient. A busy CPU cannot show as a wait, and a peer's downlink shows at only one of the two.
- **Peers within 4 ms are not counted,** unless there is a cap. So on one machine the pacer is a comparison.
- **Order is by time of joining, plus a deferral:** none for short replies and addenda, then gossip, asks, long replies, and bulk. A reply that cannot be in time is dropped.
- **A retry** comes after a round trip and 30 ms, or 150 ms near by. If that would be too late, one more try goes at the last useful moment, and at least 15 ms after the first.
- **Retries have a budget** of one for ten requests, and one that proves to have been needed is free. So machines that are merely busy get at most a tenth more requests.

## What each part gains

`tidebench simulate`, with 150 nodes, 1.5 million records and the new planner and tiers. Each cell is one run of 15 s in one world, so a third of a point means nothing. No answer was wrong.

| Good; KB a search; packets dropped; writes acknowledged | `thin,cut=4`, 150 a second | `profile`, 300 a second |
| --- | --- | --- |
| Version 3 | 80.7%; 32.6; 15.7% | 0%, for NAT |
| Version 4, with parity from 20 ms | 88.3%; 22.3; 1.7%; 100% | 95.4%; 28.3; 0.05%; 99.8% |
| That, without pacing | 86.7%; 29.6; 16.3%; 96.1% | 94.9%; 28.5; 1.2%; 99.8% |
| That, without parity | 87.9%; 19.3 | 95.2%; 24.1 |
| That, without the last try | 88.2%; 21.4 | 94.9%; 27.4 |
| That, with every short message twice in place of the last try | 88.4%; 27.6 | 95.2%; 33.5 |
| **As built:** parity from 100 ms, or if no retry fits | 87.9%; 20.3; 1.4%; 100% | 95.4%; 26.3; 0.02%; 99.8% |

With the old planner and proofs, at 260 nodes and before the last two mends below, `thin,cut=4` went from 76.6 to 86.9% good, and from 111 KB to 80.

One line alone, offered twice its rate in replies of 20 KB (`simlink`'s tests), where the most that could be answered is about 47%:

| Line | Rate at the end | Sent, of the line | Dropped | Answered |
| --- | --: | --: | --: | --: |
| 1 Mbit/s | 1.1 | 97% | 0 | 44% |
| 5 | 5.3 | 98% | 0 | 44% |
| 30 | 27.7 | 96% | 0.1% | 43% |

## CPU

`experiments/links`, with 100 processes on three cores of a busy machine, in turns. **An exchange costs what it did:** 70.5, 70.5 and 63.4 µs in version 3, and 69.8, 71.5 and 57.5 in version 4.
One timer for all requests, and one allocation for a link's state, gained nothing that could be told from noise. What is left is the kernel's and the wake-ups'.

The first build took a quarter more switches. It read the segment size at a link's first ask, by an ordinary system call, and each of those wakes the runtime's monitor thread dozens of times.

## What failed

- **Chasing a request for which the budget had no retry.** Its reply then joined the stream with no deadline. After an overload the line stayed full for 20 s, with replies that nobody wanted. Now all that takes the stream keeps its deadline.
- **Starting any reply that could just be finished.** Short ones passed it, and half of it was wasted. Asking for twice its time, and for a whole round trip, took the answered share from 29% to 44%.
- **Believing every wait.** A route that grew by 60 ms took a line of 50 Mbit/s down to 0.13 within four seconds. A wait that a cut does not cure now causes no other for 2 s.
- **Going by delay alone.** A ping behind a burst that overflows is itself dropped, and dropped bytes count as carried. A line of 1 Mbit/s stayed at 2.6, and lost 55%. Lost pings now scale the rate.
- **Trusting what the line once carried.** Sockets take a stream's bytes at once, so that was up to a hundred times too high, and held every cut back. The simulated alliance dropped 15% of its packets, as with no pacer. The tests of one line had all passed.
- **Letting each link's bulk age by itself.** With many keepers waiting for layers, it took much of a full line: 84.0% good against 88.3.

## Open

- [Stalls passed for a thin uplink](weak-members.md#stalls-that-passed-for-a-thin-uplink) on real machines. The cure is tested only in simulation.
- Nothing paces towards a thin **downlink**. With the old planner, nearly all drops on the profile were replies that overflowed a poor planner's.
- A policer with no queue shows only by lost pings, which is untested. Where UDP is blocked there is only the cap.
- On lines that are seldom full the rate stays too high: 27 of 150 nodes had over 1.5 times the true one.
- Replies to clients, and the links to a mirror and to shelves, are outside the queue.
