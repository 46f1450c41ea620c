# Version 4 of the link

**Status: current.** This page has the format, and where it left its first design. [Pacing](pacing.md) and [relays](relays.md) have the measurements.
The layouts are also drawn above their encoders, in `chunk.go` and `datagram.go`.

## What version 3 could not do

| Need | Version 3 | Why it mattered |
| --- | --- | --- |
| Send a datagram again | The request's number was the nonce, so a letter left once. A loss was chased over TCP | The chase joined the queue that lost the first try. On thin links 74% of real nodes' requests were chased |
| Give a request up | The peer's window had to hear of every number | An ask was chased after its search had ended |
| Know the uplink's rate | Nothing reported arrivals | Without pacing the model fell from 98.0% good to 91.3 |
| Reach a member behind NAT | Datagrams went to the roster's port, and two such members never met | 46% of the members in the profile cannot be dialled |

One thing had to stay: **an ordinary exchange is two datagrams and two wake-ups.** Wake-ups are most of its cost ([datagrams](datagrams.md)).

## Announcing support

A machine says that it speaks 3 to 4, and a pair uses the highest that both have. The TLS protocol name stays, so catching up and parting work across releases.

| Field of the greeting | Value |
| --- | --- |
| 7, offers | The bits of `wire.Offers`: 1 retries, 2 circuits, 4 relays for others, and those of the protocols above the link |
| 8, seen | The address from which the peer's connection came |
| 9, homes | Up to three machines that pass datagrams to this one |
| 10, uplink | Its bytes a second, as found or capped |
| 11, outbound only | It cannot be dialled |
| 12, defers | It may be [a copy](bugs/copies-behind-nat.md), and takes no link from a process that cannot be dialled |
| 13, halting; 14, poor rate | Its process often stands still; its uplink, if that is under 16 Mbit/s. A notice repeats them to distant peers [when they change](weak-members.md) |

A `notice` repeats 9 and 11 when they change. Support is not put in the manifest: a version can take 12 s to spread, and gossip itself needs links.

## Frames, datagrams and chunks

**Frames are as in version 3,** but for [a lane for long asks and answers](bugs/late-reply-blocked-its-link.md) between ends that offer it. All else that is new is said in chunks, `type u8 | length v | value`, where `v` is a uvarint. An unknown type is skipped.
A datagram holds a run of them, and so does a message of kind 121 (circuits), 123 (control) or 124 (exchanges). So one parser serves both.

```
| sender u32 | packet (39 bits), dialler (1 bit) | chunks, encrypted | tag (16) |

1 request    kind u8 | number v | try u8 | within v | place | bytes       place: 0, or the body's length v | index v
2 reply      kind u8 | number v | try u8 | held v   | place | bytes
3 letter     kind u8 | number v | try u8 | held v   | count v | index v | bytes
4 again      number v | try u8 | a bit for each piece or letter that has come
5 status     number v | working, streamed, recovered or forgotten
6 ping       the sender's time v | any padding
7 pong       that time v | its arrival v | held v | whether it came from a strange address
8 load       bytes a second v | percentage used u8
9 forward    to v | datagram                    10 forwarded  datagram
11 notice    fields                             12 dial me                  13 dialled  whether it got through
14 open      circuit v | machine v | service u8 | whether it is from the relay
15 data      circuit v | bytes                  16 credit  circuit v | bytes v          17 close  circuit v
18 missed    number v, of a request that was given up with none of its reply
```

Times are in microseconds. The nonce is the first nine bytes and three zeros. The packet number counts datagrams, so a retry is a new one, and a window of 256 refuses replays.
The key is exported under `EXPORTER-tidewater-datagrams-2`, with the packet number's top 16 bits as context, so one key covers at most 2^23 datagrams.
A lone ask takes 35 bytes beyond its body and its reply 33 (measured), against 33 each before.

## Requests

A request is delivered at most once, by a window of 256 numbers. One with a deadline is tried until then, and no `LinkDown` follows if all tries fail. One with none is delivered, or the connection ends.
A request that takes the stream from the start has the number 0, and carries only its deadline. The asker alone has a timer, which runs from when a try *left the pacer*.

| The asker has | It sends | The replier |
| --- | --- | --- |
| Nothing | The request again | Delivers it if it is new. Says `working` if the reply is not made, or is still in its queue. Otherwise sends the reply again |
| `working`, or some pieces | `again` | Likewise, with only the missing pieces |
| Nothing of two tries, or no deadline | The request on the stream | Sends the reply there, or a status that ends the exchange |

So **a retry never joins a queue that holds the first try.**

| Option | Why not |
| --- | --- |
| Send everything twice, and never retry | In the model, 95.0% against 98.0, at 138 KB a search against 86 |
| Acknowledge every datagram, and let each sender retry | Twice the wake-ups |
| Keep the number as nonce, and send the same bytes again | A retry could not carry a new deadline, and its round trip would be ambiguous |
| QUIC | 726 µs an ask against about 100 ([transport](transport.md)), and it controls congestion by connection |

## Observed addresses

Datagrams go to the **address of the TCP connection**, and to the port from which the peer's highest packet came in the last 20 s, or else the roster's. TCP's handshake has shown that address to be the peer's, so nobody can aim replies at a third party.
A ping from any other address gets a pong that says so. That proves no path, and tells a machine whose path was proven that its address has changed. A NAT that gives UDP another address than TCP is left with the stream.

## Relays

Every machine dials every machine that can be dialled. So any of those has a connection to both ends, and finding a relay needs no directory.

**A circuit** carries the pair's own TLS connection, with the usual greeting. The relay sends `open` on with the caller's ID, and then copies `data`, `credit` and `close`. The far end accepts with a credit of zero.
Each direction starts with 128 KB of credit, which the reader renews. To the core a circuit is one more `Stream`, and a straight connection replaces it whenever one is made.

**An envelope** is a datagram inside another. Its relay keeps no state for it, and it adds 29 bytes.

```
A to R   | A | packet | forward:   B | ( A | packet | chunks | tag, under the key of A and B ) | tag, under the key of A and R |
R to B   | R | packet | forwarded:     ( the same bytes )                                     | tag, under the key of R and B |
```

The outer tag tells the relay whom to charge, and stops strangers from using it. It sends only to members, only straight, and never an envelope in an envelope.
A datagram for a machine that cannot be dialled goes back the way that its last one came, if that was within 20 s, and otherwise through one of its homes. A retry takes the next home.

| Option | Why not |
| --- | --- |
| The relay decrypts, and messages are signed | It could read records, and a signature costs more than an ask |
| A spliced TCP connection for each relayed pair | 106,000 pairs with two more sockets and NAT mappings each (calculated), and a call back before each |
| A handshake of our own in datagrams, such as Noise | A second way to authenticate, and gossip and long replies still need a stream |
| Envelopes only on the stream | Each hop gets TCP's timeout back, which is what datagrams cured |
| Punching holes | With none the model had 99.5 and 98.5% good, against 99.5 and 98.8 with no NAT |

## The roster's entry

The roster has no new step or field. A member of 0.3.0 refuses either, and an empty address too, and would then be cut off from all later steps.
A machine with no address is entered as `KEY.outbound.invalid:1`, where `KEY` is 16 hex digits of its key. An old member fails to look that up, and waits to be dialled.

## What is kept apart for 0.3.0

The files `v3_*.go`, and the calls into them wherever a connection has no session. An old member is never a relay or a relay's end. It answers no ping, so a node among only old members keeps to its operator's cap.

## What the first design had, and this has not

| Dropped | Why |
| --- | --- |
| A second format of frames, with four lanes and numbered requests | Three more kinds did as much, and leave one reader for both versions |
| A floor in each request, and `cancel` | The window already forgets, and the deadline already drops a queued reply |
| An ack on every reply | It needs a least delay for each of 1,000 peers, most of them stale, and cannot tell the uplink from a peer's downlink. Pings to two near members can |
| Challenges for new addresses | They cost a round trip for each new port of a symmetric NAT. TCP has done the same check |
| Two copies of each retry, 5 ms apart | Bursts of loss last 10 ms. One more try at the last useful moment took their place |
| Bodies of 256 KB | A fast line sends one at once, and a poor downlink's queue holds only two |
| A key that outlives its circuit | Not built. Asks between a pair therefore fail for the one to four seconds in which a lost relay is replaced |

## Jams, datagrams and losses, as built

Once a host of several members has 1,000 connections, the others treat its links as one way. If nothing from there is answered within 0.5 s of the usual time, it is **jammed**:
they hold back its streams and dials, drop most requests, and ping it until it answers promptly. If it answers only through a relay, its links move there. `link_jammed_hosts` shows that.

On Linux, requests of up to 48 KB and replies of up to 128 KB go over UDP, once a test datagram has come back. They are encrypted with a key from the TLS connection, and never fragmented.
If a path loses only long datagrams, the node finds a size that passes, down to 512 bytes, and tries longer ones again after 30 s.
On links of 100 ms or more, and near a deadline, every four datagrams are followed by one of parity, so one may be lost. An overdue request is sent again, and over TCP after two unanswered tries.
Datagrams are numbered, so a loss can be told from a stall. While a node finds under one in 8,000 lost, it sends no parity, and allows a reply 250 ms more, except on links that have lost one or met a limit of an uplink. `link_lossless` shows that.
Among 250 hosts or more, it pings each host to which it has sent nothing for 20 s, since some networks forget idle pairs. Members on poor lines or behind NAT are spared that.
