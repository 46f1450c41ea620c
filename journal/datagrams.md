# Datagrams for asks, replies and addenda

**Status: current in part.** Datagrams still run beside the stream. [pacing](pacing.md) added retries by datagram, and [link-format](link-format.md) has their present form.

Two things led back to datagrams, which [had lost once](transport.md#which-protocol). Among 1,000 processes on one machine, messages were
the largest share of CPU. And with 2% loss between sites, about one search in twenty missed its deadline: a lone TCP segment that is lost
waits a round trip and 200 ms, and a search of two or three stages has no such time to spare.

Datagrams are now the default. Under loss between far sites they win by far. In CPU they win a fifth of an exchange, which at 90 nodes is
3 to 7% of a search. Under loss between near nodes they lose a little. None of this was run at 1,000 nodes.

## The design

The earlier prototype retried by datagram, and collapsed past capacity. Mending that meant writing TCP again. Here the pair's TCP connection
stays, and does everything that is hard.

- **A reply is its request's only acknowledgement, and has none.** An acknowledgement in user space wakes a process, which is most of what a message
  costs. So one-way messages, such as gossip, keep to TCP, whose kernel acknowledges for free.
- **Nothing is retried by datagram.** An overdue request is chased once over the stream. The owner says that it has it, takes it as new, or repeats
  the reply, which it keeps for 2 to 4 s. If that is gone the connection ends, so a message is still delivered once or followed by `LinkDown`.
- **While a request is overdue its link uses the stream.** A paused, slow or cut-off peer gets at most 64 requests as datagrams, and then meets the same queues and 6 s timeout as before.
- **A path must pass a trial first,** and again after each loss. Where UDP is blocked from the start no request ever waits for it.
- **Keys** are exported from the TLS connection, for the standard library's AES-GCM. A window of 64 refuses replays. Datagrams use the connection's
  two addresses and its segment size, with fragmentation forbidden.
- **Far links carry parity,** one datagram for every four or fewer. A short message is thus sent twice.

Turning parity on only after loss has been seen was rejected on paper: each of 1,000 nodes would pay for its own first loss with a late search, and again whenever it forgot.
The price of always sending it is up to twice the bytes of asks and replies between far members, and a quarter more for long ones.

## An exchange alone

`experiments/links`, with `-datagrams=false` for streams. The variants ran at the same time on the same 6 cores of a busy machine, one run each.

| µs of CPU for an ask and its answer | stream | datagrams | sent by a second socket |
| --- | --: | --: | --: |
| 100 processes with one thread | 92 | 76 | |
| 60 processes with one thread | 116 | 94 | 95 |
| 60 processes with four threads | 153 | 113 | 115 |

What is left is mostly the wake-up: in a profile, about 30% was waking and switching, 25% the rest of the kernel's UDP path, and 4% the cipher.
The state costs at most 2.3 KB a link, buffers included (200 processes), and whole nodes held up to 1.2 MiB more.

## Whole nodes

`experiments/links/paths.sh`, on two copies of 90 nodes with 500,000 `field` records, in two network namespaces at once on the same 6 cores. The machine's load average
was 75 to 250. For streams, `IsRequest` was removed from `internal/node/node.go`; today give the core no `Port`. Each row is one run of 15 to 50 s with five written records a search, and no checked answer was wrong.

`field` asks only 5 of 90 nodes, so the broad rows add `place` and `known` searches. The sites are 80, 140 and 200 ms apart.

| stream / datagrams | asked | good % | p99 ms | CPU ms a search |
| --- | --: | --- | --- | --- |
| Loopback, broad | 19 | 100 / 100 | 55 / 51 | 11.97 / 11.45 |
| The same, with the copies swapped | 19 | 100 / 100 | 149 / 126 | 12.02 / 11.64 |
| MTU 1,500, broad | 19 | 100 / 100 | 189 / 100 | 12.80 / 11.85 |
| Three sites, 2% loss, MTU 1,500 | 5 | 91.4 / **99.84** | 737 / 558 | 14.7 / 15.0 |
| The same, broad | 13 | 78.9 / **99.91** | 738 / 617 | 20.5 / 20.6 |
| One site, 2% loss, MTU 1,500 | 4 | 100 / 99.89 | 264 / 362 | 9.99 / 9.98 |
| UDP blocked, broad | 19 | 100 / 100 | 27 / 32 | 12.39 / 12.78 |
| Overloaded: 700 a second, broad | | 29.7 / 35.5 | 807 / 786 | |

Between sites, parity spends what the datagrams save. Near nodes have no parity, and a chase costs them a second chance of a TCP timeout; parity on
near links that have lost something would mend that. In the overload 15% of requests were chased, and nothing collapsed.

## What each change gained

| change | before | after |
| --- | --- | --- |
| Datagrams for up to 16 KB, with one parity for each message: good, three sites with loss | 94.4% | 99.36% |
| Up to 48 KB, with a parity for every four | 99.25% | 99.80% |
| Reading all that waits before yielding, and sparing a request 30 ms while the socket has more: chased on saturated cores | 2.4% | under 0.01% |

Long replies were one in twenty searches between sites, and took TCP, where slow start alone costs a round trip or two. They now leave in one burst with no congestion control,
which a thin line may drop. The link then goes back to the stream until a trial succeeds.

The first reader yielded after every eight datagrams, to be fair. A busy process then read eight for each turn of its scheduler, and chased replies that lay in its own socket.
On saturated cores it did worse than streams (79 and 86% good, against 84 and 88%). The two mends were made together, and the load differed between the two sides of that row.

## Wrong guesses

- **A second socket for sending** (`second-socket.patch`, on 2eb0ade). Linux reports a UDP socket writable after every send, and Go's poller cannot decline that. Sending by a socket
  outside the poller gained nothing on loopback. A real card completes sends later, so it may be worth a try there.
- **The first trial went beside a link's first ask.** With four asks a link, datagrams then cost 148 µs against 125. The dialler now sends it as the link is made.
- **The first lossy runs showed 98.8%, with forty times too many losses.** The test network delayed packets after the kernel had stamped them. Nodes took the delay for their own lag,
  measured round trips near zero, and sent no parity. A delay belongs on the way out.
- **Notes were queued like any message.** While 64 MiB waited on some link, a second long chase found no room, and that ended a sound connection. They now have an allowance of their own.

Loss in these runs is independent for each packet. Real loss comes in bursts, against which a copy sent straight after helps less.
