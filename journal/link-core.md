# A core for the link, and requests in `wire.Net`

**Status: current.**

**Problem.** Pacing, retries and relays belong below `wire.Net`, and must be tried among 1,000 members in simulation. But the link's logic was spread over goroutines, sockets
and timers, so no simulation could run it. It also found requests by looking into bodies, and took any message of the right kind for a reply.

**Decision.** Package `link` holds all that is not a system call, and runs on a `Host` of timers, streams and a port. `peer` is the real host, and `testing/simlink` the simulated one.
Callers say that a message is a request, with its purpose and deadline, and reply to a return address. No format changed. [The next one](link-format.md) is designed.

| Option | Why not |
| --- | --- |
| One single-threaded core that returns its work, with one next-due time | Every ask would take a lock of the whole node, or be handed to another goroutine. A lock for each link and a timer for each request are what it had. On one goroutine the same code is repeatable, and a test checks that |
| Greetings left in the shell | Crossed dials, refusals and partings are where the races are. As a state machine they run under seeds, and a parting is just a dial |
| TLS in the core | `crypto/tls` blocks in its handshake, and a simulation would pay 2 ms for each of half a million links |
| A stream of bytes, not of records | A frame has no length of its own: it is one TLS record |
| `Send` keeps its kind, and only requests have a purpose | Layers and manifests share a kind, and could not be counted apart |
| The link passes a reply's request up to the planner | Frames have no number, and a member of 0.3.0 may reply under another request's. The body's ID still decides |

## What changed in behaviour

- A reply pays only its own request. An addendum that gets no receipt is now always chased, where an echo used to hide that by chance.
- A request that is abandoned, or past its deadline, is dropped if it has not begun to leave. One that left as a datagram is chased all the same, because the peer's window must hear of every number.
- The cap on handshakes ends with TLS, and no longer with the greeting.

## Cost

`experiments/links -nodes 100 -for 6s` on 4 cores, 551b8b8 and the new code in turn. The machine's load average was 30 to 50 on 32 cores.

| | 551b8b8 | New |
| --- | --- | --- |
| µs an ask, by datagram | 94.5, 88.2, 85.0, 84.2 | 88.8, 85.3, 85.5, 88.6 |
| µs an ask, by stream | 108.5, 100.1, 97.8 | 108.5, 87.3, 109.8 |
| Context switches an ask, by datagram | 1.41 to 1.44 | 1.42 to 1.43 |
| Heap and stack for one end of a link, bytes | 14,790 and 5,140 | 14,990 and 5,330 |
| Allocations of `BenchmarkRoundTrip` with 6,000 exchanges: its set-up, and 12,000 copies of its own | 15,001 | 15,034 |

The times are within the noise. By reading, an exchange takes the same locks, reads the clock once less at each end, and makes two more atomic additions at each for the counters.
A record from the stream is now decrypted without the link's lock. Three nodes of each release, side by side with 5% of datagrams lost, answered all of 240 searches completely.

## A wrong guess

The test for crossed dials passed under 100 seeds, and I took the retry of a declined dial to be covered. It never ran: with ordered streams the winner's greeting always came before the refusal.
The retry is for a winner that then fails, and has a test of its own.
