# The next format of the link

**Status: a design. None of it is built or measured.** Pacing, retries by datagram and relays all change the link, so their format is agreed here once.
It is version 4 of the link, with version 2 of its frames and datagrams. Figures that are not marked as calculated come from a model of the planner on Internet links, and the constants are first guesses.

## What version 3 cannot do

| Need | Today | Why it matters |
| --- | --- | --- |
| Send a datagram again | The request's number is the nonce, so a letter leaves once. A loss is chased over TCP | The chase joins the queue that lost the first try. On thin links 74% of real nodes' requests were chased |
| Give a request up | The peer's window must hear of every number | An ask is chased after its search has ended |
| Pair a reply on the stream | Frames have no number, and a member of 0.3.0 may put any reply under any number | No round trip is measured, and nothing can be cancelled |
| Know the uplink's rate | Nothing reports arrivals | Without pacing the model falls from 98.0% good to 91.3, or 83.4 at full size |
| Reach a member behind NAT | Datagrams go to the roster's port, and two such members never meet | 46% of the members in the profile cannot be dialled |

One thing must stay: **an ordinary exchange is two datagrams and two wake-ups.** Wake-ups are most of its cost ([datagrams](datagrams.md)), so nothing below adds a message to it.

## Announcing support

The greeting already has a range of versions, and skips unknown fields. A new machine says 3 to 4, and a pair uses the highest that both have. The TLS protocol name stays, so catching up and parting work across releases.
Version 4 fixes all the layouts on this page. What a machine is willing to *do* goes in new fields, which may be skipped, so pacing and relays can be released apart:

| Field | Value |
| --- | --- |
| 7, offers | Bits: 1 takes retries by datagram; 2 accepts circuits; 4 relays for others |
| 8, seen | The address and port from which the peer's TCP connection came |
| 9, homes | Up to three machines that can pass datagrams to this one |
| 10, uplink | Its rate in kbit/s, as found or capped |

A `notice` frame repeats any of them when it changes. Support is not put in the manifest: mirrors publish none, a version can take 12 s to spread, and gossip itself needs links.

## Frames

A frame is still one TLS record of up to 1,400 bytes. Numbers are little endian, and `v` is a uvarint.

```
| more (1 bit) | lane (2 bits) | type (5 bits) | head, in a message's first frame only | bytes |

type         head
1 message    kind u8
2 request    kind u8 | number v | floor v | within v
3 reply      kind u8 | number v | held v
4 cancel     number v
5 notice     (its bytes are fields of the greeting)
6 dial me    (none)
8 open       circuit v | machine u32
9 data       circuit v | bytes of TLS
10 credit    circuit v | bytes v
11 close     circuit v | reason u8
```

- **The sender names the lane.** The kind decides it today, so a megabyte of one page delays another search's ask. The four are control, requests and short replies, pieces, and bulk.
- An unknown type is put together and dropped, like an unknown kind today.

## Requests

One counter for each direction of a connection numbers **all** requests, by stream or by datagram. A reply has its request's number, whichever way it goes.

- `floor` is the number less the lowest that is still open. The receiver never delivers a request under the highest floor that it has seen, and remembers the numbers above it, up to 256.
  So giving up costs no message: the floor moves on. The floor also frees kept replies, which now stay for 2 to 4 s regardless.
- `within` is the milliseconds to the deadline, or zero for none. The replier's pacer drops a reply that would be late, and sends the earliest deadline first within a lane.
- `cancel` drops a reply that is still queued. It rides with the next thing for that peer, and goes alone only if a long reply is arriving. `OpCancel` stays, since releasing records is no business of the link.
- `held` is the microseconds that the replier had the request, as today.

`wire.Net` already has what these need. It will promise less for a request with a deadline: it is tried until then, and no `LinkDown` follows if all tries fail. The planner already times out.

## Datagrams

```
| sender u32 | dialler (1 bit), packet (39 bits) | chunks, encrypted | tag (16) |
```

The sender comes first, as in version 1, so one port serves both: the sender's connection says which is meant. The nonce is those nine bytes and three zeros.
**The packet number counts datagrams and never repeats,** so a retry is a new datagram, and each acknowledgement times exactly one. A window of 256 refuses replays.
The key is exported under `EXPORTER-tidewater-datagrams-2`, with the packet number's top 16 bits as context, so that one key covers at most 2^23 datagrams. A receiver holds the keys next to its highest packet, and derives no other.

Each chunk is `type u8 | length v | value`. The type's top bit says that the chunk runs to the end, and has no length. An unknown chunk is skipped.

```
1 request    kind u8 | number v | floor v | within v | place | piece
2 reply      kind u8 | number v | held v | place | piece
               place: 0 u8 if the piece is the whole body, or else  length v | piece size v | index v
3 again      number v | a bit for each piece of the reply that has come
4 working    number v | milliseconds until the reply should leave v
5 cancel     number v
6 ack        highest packet v | the 16 before it u16 | its arrival, in microseconds by the receiver's clock u32
7 ack me     (none)
8 load       uplink kbit/s v | share of it used in the last second u8
9 seen       port u16 | address (4 or 16)
10 challenge, 11 response    8 random bytes
12 forward   to u32 | datagram
13 forwarded datagram
14 no way    to u32 | reason u8
```

A lone ask has about 32 bytes beyond its body, against 33 today, and its reply with an ack about 41 (calculated).
Pieces and parity are as today, but the sender chooses parity for each letter. A body may have 256 KB, since it is now paced: a probe's reply of 150 KB takes four flights of TCP's slow start.
Pieces always leave room for one `forward`, so a retry may change its route and keep its pieces.

### Retries

The asker alone has a timer. It runs from when the request *left the pacer*, for a round trip and 30 ms, and doubles. At that time it sends:

| It has | It sends | The replier |
| --- | --- | --- |
| Nothing | The request again, in two copies 5 ms apart | Delivers it if it is new. Says `working` if the reply is not made, or is still in its queue. Otherwise sends the reply again |
| Some pieces | `again` | Sends the missing pieces that are not still queued |

So **a retry never joins a queue that holds the first try.** In the model, without that rule and priority for replies, a few saturated archives took 98% good to 71%.
A node whose own queue is long sends one copy and no parity. A request with no deadline takes the stream after three tries, under the same number.
When two requests in a row get no datagram back, the path needs a trial again, which is an `ack me`.

| Option | Why not |
| --- | --- |
| Send everything twice, and never retry | 95.0% against 98.0, at 138 KB a search against 86 |
| Acknowledge every datagram, and let each sender retry | Twice the wake-ups |
| Keep the number as nonce, and send the same bytes again | A retry could not carry a new floor or ack, and its round trip would be ambiguous |
| QUIC | 726 µs an ask against about 100 ([transport](transport.md)), and it controls congestion by connection |

### Feedback for the pacer

The narrow place is the node's own uplink, which all its links share. A pair exchanges once in several seconds, so a window for each connection would never learn anything. There is one rate for the node, and frames count against it too.

- Each reply carries an `ack`. The arrival less the time of sending is the delay of the way *out*, plus an unknown offset of clocks. Its excess over the least lately seen for that peer is queueing.
- Queueing towards most peers at once is the uplink's. Towards one peer it is that peer's downlink, and slows only what goes there.
- Replies are most of the bytes, and nothing answers them. So **while the pacer has a queue,** one datagram in 25 ms carries `ack me`, and a node that is sending only frames sends one to a near peer. That is at most 40 more wake-ups a second, and none on a fast link.
- `load` rides on a reply if that peer has had none for a second. It gives `wire.Path` its rate, which the planner's costs need.

Loss alone was rejected as the signal: a link with 100 ms of buffer has spent a search's slack before it drops anything, and satellite links lose packets with no queue. Round trips alone cannot tell the uplink from the downlink.

## Observed addresses

Datagrams go to the address from which the peer's highest authentic packet came, and to the roster's port only until there is one. A replay is refused, but someone on the path can race a copy from elsewhere.
So a new address gets a `challenge`, and at most three times the bytes that came from it until the `response`. `seen` goes with each challenge.

A machine that hears a new `seen` from two members takes its own address to have changed. It tests every connection at once, and redials the dead ones at the warmer's pace. One member's word only causes a test of the home relays.

To learn whether it can be dialled, a machine sends `dial me` to three members. Each dials its address **in the roster**, and no other, at most once a minute, and hangs up after TLS. A datagram from a fresh port tests UDP in the same way.

## Relays

Every machine dials every machine that can be dialled. So any of those has a connection to both ends, and **finding a relay needs no directory.**

**A circuit** carries the pair's own TLS connection, with the usual greeting. The caller sends `open` with the far machine's ID to a near member that relays. That sends `open` on with the caller's ID, and then copies `data`, `credit` and `close`.
The dialler of a connection numbers its circuits odd, and the acceptor even. Each direction starts with 32 KB of credit, which the far end renews, so a paused member blocks neither the relay nor other circuits.
TLS needs its records in order, so all `data` takes the lane of pieces, and circuits take turns there. The pair's own lanes apply before it encrypts.
To the core a circuit is one more `Stream`, and a direct connection replaces it whenever one is made.

**An envelope** is a datagram inside another. Its relay keeps no state for it.

```
A to R   | A | packet | forward:   B | ( A | packet | chunks | tag, under the key of A and B ) | tag, under the key of A and R |
R to B   | R | packet | forwarded:     ( the same bytes )                                     | tag, under the key of R and B |
```

The relay has neither the pair's TLS keys nor the key exported from them, so it can neither read nor forge. It can drop, delay and repeat, as the network can, and it sees who talks, when and how much.
The outer tag tells it whom to charge, and stops strangers from using it. It sends only to members, only directly, and never an envelope in an envelope. It limits each sender and their sum, and past that says `no way`. An envelope adds 30 bytes (calculated).

**Home relays.** A router forgets an idle UDP mapping, in the profile after 30 s. Keeping 540 of them alive would take 27 exchanges a second at each such member (calculated), so it keeps three, to near members, with an `ack me` every 2 s to the first and every 20 s to the others.
A datagram for it goes directly if one came from it in the last 20 s, which covers nearly every reply. Otherwise it goes through a home. A home is near, so the detour is short.

**A lost relay** costs an ask one retry, since tries go to the homes in turn. The pair's datagram key outlives its circuit for 30 s, while a new one is opened elsewhere. The new connection has a new key, and the receiver tries the newer first.

| Option | Why not |
| --- | --- |
| The relay decrypts, and messages are signed | It could read records, and a signature costs more than an ask |
| A spliced TCP connection for each relayed pair | No credit to write, but 106,000 pairs with two more sockets and NAT mappings each (calculated), and a call back before each |
| A handshake of our own in datagrams, such as Noise | A second way to authenticate, and gossip and long replies still need a stream |
| Envelopes only on the stream | Each hop gets TCP's timeout back, which is what datagrams cured |
| Punching holes | With none the model had 99.5 and 98.5% good, against 99.5 and 98.8 with no NAT. `seen` and `challenge` suffice to add it |

## The roster's entry

**The roster gets no new step or field.** A member of 0.3.0 refuses either, and an empty address too, and would then be cut off from all later steps.
Nor should a steward have to sign each time a boat changes its connection. Any address may be tried, and whether it can be dialled is found out by dialling.

A machine with no address at all is entered as `KEY.invalid:1`, where `KEY` is 16 hex digits of its key. A new member reads any host under `.invalid` as "none", and `Machine.Addrs` is then empty.
An old one accepts it, fails to look it up, and waits to be dialled, as it does today behind NAT. The hosts must differ, since the choice of witnesses takes members with one host to share a machine.
Test rosters that use `.invalid` for ordinary addresses must change. Several addresses for one machine can wait for the first new step, once no member of 0.3.0 is left.

## What is kept apart for 0.3.0

The version is fixed for the life of a connection. So a `Conn` holds one of two values behind a small interface, and the old one's files can be deleted whole:

| Kept for version 3 | Shared |
| --- | --- |
| `chase.go` with its notes; the header, label and window of `datagram.go`; debts and trials in `exchange.go`; the frame's head and the table of lanes | Dials, greetings, catching up, backlogs, pieces and parity, counters, and the pacer, which needs no help from the receiver |

An old member is never a relay or a relay's end. Two old members behind NAT still cannot meet, nor can an old one and a new one there. It gives the pacer no acks, so a node among only old members keeps to its operator's cap.

## What the code needs first

- `Core.ReceiveDatagram` takes the source address, and the `Host` can run TLS over a circuit's records.
- `wire.Path` gains the rate, the load and whether it is relayed.
- **TCP's keep-alive is a minute, and the profile's routers forget after 30 s.** If that holds for TCP, members behind NAT lose idle connections. A probe every 25 s on 540 links costs about 1.3 KB/s (calculated). Measure that against redialling on demand.

## What could prove it wrong

- The least delay for a peer that is seldom heard goes stale as clocks drift. If so, use only near peers that are asked often.
- A member that hangs costs a `working` or a retry for each ask. Compare the CPU at 1,000 nodes on one machine, where 30 ms is often not enough.
- 460 circuits at 2 ms of CPU each, over a 3 Mbit/s uplink, may not all be open again within 5 s of a relay's loss. Spreading them over the three homes cuts that to a third.
