# Jams: why a host's network stayed full, and what ends it

**Status: current.**

## The problem

Both long [runs of a billion](full-size.md) failed because one machine's network jammed and stayed so. A machine there has 20 processes and 30,000 connections. Its network is a tunnel that is limited in packets, and has deep queues.

## Reproducing it

`simlink.TestAServersNetworkDoesNotStayJammed` runs the real links of 1,000 nodes and their mirrors over simulated TCP, 20 to a host, with about the traffic of those runs. One host gets such a tunnel, whose queues hold 10 s of its usual traffic.
Only messages to and from that host are sent. They are made up: no planner avoids the host, and handshakes take no CPU.

The old code jammed at the first try, after every trigger. These are packets a second offered to the tunnel, both ways, around a stall of 10 s. Afterwards it could carry 26,000.

| | Datagrams | Stream | Sent again | SYN, ACK, RST, keep-alive | All | Asks answered |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 8,559 | 1,590 | 0 | 2,802 | 12,951 | 100% |
| In the stall | 4,732 | 2,947 | 13,452 | 2,684 | 23,815 | 0 |
| The next 5 s | 10,098 | 3,124 | 18,256 | 27,568 | 59,045 | 0 |
| 80 to 100 s later | 6 | 9 | 64 | 37,358 | 37,436 | 0 |

1. A late ask is retried, and then chased on its stream. A starved process also tells every distant peer that it halts, on their streams. So idle connections come to hold unacknowledged data.
2. TCP sends that again each second, and ends the connection after 6 s. A keep-alive that is 6 s late ends the rest.
3. Both ends redial. Each dial sends four SYNs and gives up before the answer comes, so **no connection is ever made**.

We had blamed TLS's handshakes, but none began. And longer waits could not help: 60,000 ends that each dial once in 25 s fill the tunnel. Even a clean cut of 30 s was a trigger.

## The design

No link can learn enough by itself, since it is used about twice a minute. But a process has 20 links to that host, and the host's own processes see all of theirs fail.
So the links to one host pool their state (`link/server.go`), if it has 1,000 connections or more. Nothing new is sent on the wire.

| The host is | When | Then |
| --- | --- | --- |
| Flowing | | Dials take turns. One for which a message waits need not, while answers are prompt: within 150 ms of the least round trip |
| In doubt | A request is overdue, or a dial has left | Two retries in all, and no chase. One ping, which clears the host if only a process is paused |
| Jammed | Nothing has been answered within 500 ms of the least round trip | **Streams are not written, so they do not break.** Dials fail at once. A link that has itself gone unanswered drops requests, and after 6 s all messages, and shows as down. One link is pinged every 0.4 to 4 s, and a test dial goes about every 22 s |

A prompt answer ends the jam. The links that are down are then dialled at once, one by one. So the long waits after a stalled handshake, which [we suspect slowed a restart](versions-and-survey.md), are gone.

Three smaller sources were cut. The processes of a host share one pace for their notices. Among 1,000, a keep-alive comes every 200 s and may take as long. A silent mirror link has 7 dials under way, where it had 26.

## Results

Seed 2, which was not tuned to, with a minute of trouble. Capacity is a multiple of the usual traffic, which is now 11,200 packets a second.

| Trouble | Capacity in it, and after | Offered in it | Answered in it | Answered in each 5 s after | The old code, on seed 1 |
| --- | --- | --: | --: | --- | --- |
| Tight, and half the CPU | 1.3, 3 | 14,400 | 34% | 92, 100 | 34,100 offered; 0% 100 s after |
| Starved | 0.7, 3 | 7,900 | 2% | 24, 97, 100 | 28,500; 0% |
| Stalled | 0.05, 3 | 2,800 | 1% | 0, 4, 67, 100 | As above |
| Cut off | 3 after | 1,100 | 1% | 61, 100 | After a cut of 30 s, 0% |
| Off, then started | 6 after | 1,200 | 1% | 46, 77, 94, 99.5 | Not run |

What each part gains, in the starved case:

| Without | Usual | Offered in it | Answered in each 5 s after |
| --- | --: | --: | --- |
| The pooled state | 11,200 | 32,900 | 0 throughout |
| Slower notices | 11,200 | 8,200 | 12, 43, 65, 100 |
| Slower keep-alives | 14,000 | 9,700 | 19, 74, 100 |

The simulated links were all made together, so their keep-alives come in waves, and that row overstates the saving. The mean is 1,000 packets a second, against 300.

**Real processes,** once each, with the first version of the cure: 36 mirrored nodes in three network namespaces, under `tidebench record`. `tc tbf` held one host to a quarter of its usual packets for 30 s, and then to twice them, with 8 MB queues.
The old build had all of that host's 288 outside links down 40 s later, and had completed no search there. The new one had all back within 25 s. It still broke about 400, since in so small an alliance most streams are busy.
Neither gave a wrong answer. Both had late replies, since clients shared the line. In both, the judge saw a jammed node's own version lag its mirror's, which it excuses only after a noted fault, and we noted none.

## Tried, and not

| | Outcome |
| --- | --- |
| A jam begins and ends at 1 s of delay | It heals, but the tight host keeps a queue of a second: 2% answered |
| It begins at 1 s, and ends only with a prompt answer | 33% on seed 1 |
| It begins at 500 ms | 46%, and 37% with the quicker first pings that we kept, for the sake of short stalls |
| Keeping the datagram keys of a broken stream | Not built. Both ends must change, and it leaves what TCP sends again. A stream that is not written keeps its keys anyway |
| Shedding handshakes | Not built: the jam was of SYNs |

The test of a host whose datagrams become blocked found another fault. The gauge took the lost soundings for a full queue, and paced the line at 16 KB/s for good. It now lifts the limit once a ping on the stream meets no queue, or the least rate has not helped.

## What remains

- A host within a third of its capacity answers only part of its asks once it has been upset, and its traffic then rises to that capacity.
- Streams that have data in flight when the trouble begins still break, and the first seconds after it have twice the usual traffic.
- After 8 minutes of stall, keep-alives had ended most connections, and it took 40 s to make them again (first version).
- Two such hosts that are cut only from each other [use relays](bugs/cut-hosts-kept-their-links.md) only after the first test dial.
- If only datagrams to such a host become blocked, asks fail until the first test dial: within 1 s of the jam in a small alliance, and 30 s among 1,000.
- Members of 0.3.0 still send as they did.
- A restart of 1,000 real nodes was not measured again. `link.TestALinkWhoseHandshakesStalledAtABusyStartIsSoonBack` shows only that the wait is gone.
