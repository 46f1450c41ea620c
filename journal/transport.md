# Links between nodes

**Status: current in part.** Each pair still has one TLS connection. [datagrams](datagrams.md) now carry most asks, and [link-core](link-core.md) and [pacing](pacing.md) replaced the sending.

An ask is small, and there are many: 2,000 searches a second with a fan-out of 50 are 100,000 asks a second. The hardest
setting is 1,000 processes on one 32-core machine, with 499,500 links between them. Each process is asleep and out of the
cache when a message arrives. So the questions were what an ask costs in CPU, what an idle link costs in memory, and how
half a million handshakes get done.

## Which protocol

A prototype compared four, with 1,000 processes on 20 cores, 300-byte asks and 600-byte replies. These figures are the
prototype's, from before this code.

| | CPU for an ask, both ends | Memory a process | Highest rate with p99 under 750 ms |
| --- | --- | --- | --- |
| Frames over one TLS connection a pair | 175 µs | 25 MiB | 3,000 |
| The same with raw system calls | 112 µs | 25 MiB | 4,000 |
| Datagrams with Noise, raw system calls | 88 µs | 6 MiB | 5,000 |
| HTTP/2, at 300 processes | 369 µs | about 89 MiB, extrapolated | 1,250 |
| QUIC, at 300 processes | 726 µs | about 64 MiB, extrapolated | 750 |

Datagrams were the cheapest and lost anyway. They carried only small replies, and past capacity their retries collapsed
them: without raw calls, 92% of searches failed one step above a clean rate. Mending both means writing TCP again.
They [came back later](datagrams.md), beside the stream and not in its place.

The prototype left four problems. A sender blocked on a paused peer. One 8 KB reply on every link added 9 GiB, because
crypto/tls keeps its read buffer. A cold mesh under load failed for 50 s. Crossed dials left 18% surplus connections.

## What an ask costs

`experiments/links` runs `internal/transport/peer` alone. Each `.patch` beside it undoes one choice.

```sh
go -C experiments build -o /tmp/links ./links && taskset -c 0-3 /tmp/links -for 6s    # add -reply 8192
```

That is 200 processes on 4 cores and 20,000 asks a second, which is the prototype's rate for each core and for each
process. One run each, on a virtual AMD EPYC that was shared and busy (load average 70 to 90 on 32 cores). Repeats of the
first row gave 97 and 101 µs. Differences of a few percent mean nothing here.

| | CPU for an ask | Context switches | Heap, stack for one end of a link¹ |
| --- | --- | --- | --- |
| **As built** | 98 µs | 1.5 | 8.9 KB, 3.6 KB |
| `ordinary-calls`: system calls through the runtime | 135 µs | 4.2 | 9.1 KB, 3.6 KB |
| `extra-read`: read until the socket is empty | 98 µs | 1.5 | 8.7 KB, 3.6 KB |
| `own-stack`: handle on the link's own goroutine | 96 µs | 1.5 | 8.8 KB, 5.7 KB |
| As built, 8 KB replies | 101 µs | 1.4 | 9.9 KB, 3.6 KB |
| `large-frames`: 16 KB frames, 8 KB replies | 101 µs | 1.5 | 16.7 KB, 3.6 KB |

¹ The process's total over its 199 links. From 100 to 200 processes, each further link took 6.8 KB of heap and 2.0 KB of
stack, so 1,000 links should take about 9 MB. Nearly all of that heap belongs to crypto/tls: a read buffer, two AES-GCM
states, the parsed certificate and the connection itself.

- **Raw system calls are the one large saving**, 27%. An ordinary call wakes the runtime's monitor thread.
- **Frames of 1,400 bytes cost no CPU that shows, and save 6.8 KB a link.** Each frame is one TLS record, and the socket
  hands crypto/tls exactly one record at a time, so its buffer settles at 2 KiB. Small frames are also what lets a beat
  pass a 64 MiB filter.
- **Sparing the read that finds nothing was a wrong guess**: we expected it to show, and it is lost in the noise. It stays
  since it removes a system call from each message and is a few lines. Stopping at a short read is not enough. When the last data
  and the end of the stream arrive in one wake-up, the poller does not fire again, and a dead peer would stay up.
  `TCP_INQ` has the kernel say with the data whether anything follows.
- **Lending links a shared stack saves memory, not time**: 2 KB a link with an empty handler, and more with a real one,
  which we did not measure. The readers are coroutines because handing a message to a worker goroutine can wake a thread.
  The first pool had no upper bound, so a wave of 1,000 replies waiting for one lock could have made 1,000 readers of 66 KB.

Not built: one epoll loop of our own in place of a goroutine a link, which saves 2 KB a link but adds a system call to each
wake-up and needs a twin for macOS; and using TLS only for the handshake, which would free most of that heap at the price of a
home-made record layer.

## Paused and dead peers

`Send` encrypts and writes on the caller's goroutine. Only what the kernel does not take is queued, and only then is there
a goroutine to write it. `TCP_NOTSENT_LOWAT` keeps that backlog in our three lanes rather than in the kernel, where gossip
could not pass it. Each lane of each link has a small reserve of its own, so paused peers cannot use up the shared budget.

There are no heartbeats: at 1,000 nodes, one a link every 10 s would be 100,000 wake-ups a second, as many as the searches
cause. `TCP_USER_TIMEOUT` drops a connection whose data is stuck for 6 s, so a healed partition is met by a new dial instead
of TCP's backoff. A test shows that drop for a peer that stops reading. The time to heal after real packet loss was not
measured here.

## Crossed dials

"The lower ID wins" is not enough. It would refuse a restarted peer while its dead connection still looks alive, and the
loser may already have sent messages. So after the TLS handshake each side sends a greeting, and nothing else is sent
before both. A dial that has not greeted can be dropped unseen. Of two that have, the lower ID's wins. The greeting carries
a random number for the process and a counter, which tell a late loser from a peer that really has started again.

`TestCrossedDialsLoseNothing` failed twice in 150 runs, and the cause that we found lay elsewhere. A warm-up dial was
refused just before its peer began to listen, a message joined that dial, and was dropped with it. Such a message now gets
a dial of its own, and the next 244 runs passed.

## Warming the mesh

A link costs about 2 ms of CPU over both ends (1.7 to 2.9 in these runs), so the full mesh is about 1,000 CPU seconds: half
a minute of the whole machine. A fixed pace cannot suit both that and a restarted node on an idle machine, and a node cannot
see how many others share its CPUs. It can see how much longer than two round trips its handshakes take, and it pauses
between dials by that.

The first rule was congestion²/3 ms, up to 1.2 s. It was too polite. The 19,900 links of 200 processes on 4 cores took 11 to
19 s at a load average near 80, and 80 s at one near 400, when the pause sat near its cap. A long ingest would have left the
mesh cold for the first searches. The pause is now at most three times the congestion, and one run took 12 s at a load
average near 215. The other load was not the same in these runs, so they show a direction and no ratio.

Redials had no such pace, since each link had a timer of its own. When half of 1,000 nodes were restarted, the other half's 250,000
redials all got through within seconds. The restarted nodes could not reach their witnesses, and the last was ready after 139 s.
A redial that nothing waits for now keeps the warmer's pause, and the same restart took 63 s. Both are single runs on 20 cores, where the
handshakes alone need about 37 s.

With whole nodes, 200 on 4 busy cores and the first rule, `cluster up` took 17 s, and two sampled nodes had all their links
13 s later. A node killed and started again was ready in 0.4 s, and had its 199 links 3.9 s after the command.
