# Freshness: when may a manifest rule a node out?

**Status: current.**

## The problem

From 30 s after a write is acknowledged, no planner may rule its node out for a matching query. A manifest is a statement about the past, and
gossip may take 20 s, or never arrive. A planner must therefore know how old its knowledge is, without trusting relays and without needing right clocks.

## Options

These were weighed before building. Only the costs of a signature and a hash were measured.

| option | verdict |
| --- | --- |
| Trust the last manifest, and gossip fast | Unsound. A node takes a new word and dies before it spreads, and every later answer leaves it out and says "complete". |
| A signed renewal every few seconds | Sound. At 67 µs a check and one every 5 s, 1,000 idle processes would use 13 cores. |
| **A renewal that is a link of a hash chain** | As sound, at 0.1 µs a check and 16 bytes. The head signs the chain's end, so anyone can relay a link and nobody can make the next. |
| A lease and nothing else | Sound, but a silent node may match anything, so with 2% down no answer is complete. |
| Witnesses store every widening before the write is acknowledged | Every search could complete. But many records bring a new word, so writes would wait a round trip, and stop when an archive is cut off. |
| **A lease, and a witnessed pledge of area** | Writes stay local, and a dead node spoils only searches that could concern it. |

So an owner releases a **beat** every 3 s, only while its version still covers everything, and a planner uses the version for 29 s from that beat. The rest of this page is about measuring those 29 s.

## The age of a beat

| way | what breaks it |
| --- | --- |
| From when it arrived | Any delay or replay makes it young. |
| By the owner's clock, which the head signs | An owner whose clock is fast, or a planner whose clock is slow. |
| The sum of the times for which each relay held it | A lying relay. Also time in flight: a beat waits a minute in a paused planner's socket, and nobody held it. |
| **The greater of the owner's clock and a sum that includes flight** | Only a lying relay and a wrong clock together. |

One-way flight cannot be measured, but it can be bounded. Each frame echoes the receiver's last stamp, and the receiver counts all time since that stamp.
Stamps belong to a random session, so none outlives the process whose clock made it. A beat that is already held never gets younger, whatever age a second copy claims.

The plain echo has two costs, both in asks:

1. It charges the beat for however long the sender sat on the stamp, up to a round of 1 s on each of five or six hops. But the sender knows that time, and it has
   passed for the receiver too. So it moves the echo on by that much, less 0.1% for clocks that run at different rates.
2. It counts the way back as well as the way there, so a spread of 20 s reads as 40. But an old stamp that travelled fast, moved on as above, is still a true
   bound. The sender keeps the tightest one.

The second matters when a network slows down. Here are the oldest beats held anywhere in 40 stepped nodes that all write, over six seeds (measured with a margin of 0.4% for drift):

| delay on each hop | oldest beat |
| --- | --- |
| 3 s, on links that were once fast | 18 to 20 s |
| 4 s, likewise | 23 to 28 s |
| 5 s, likewise | 27 to 33 s |
| 3 s, on links that were never fast, with no writes | 30 s |

The last row is the plain echo's doubling, and we know no sound way around it: with no fast stamp, a slow way there cannot be told from a slow way back.
The old stamp also wears out, by 1 ms a second. A network that stays that slow loses leases, and asks more nodes.

## Lying the other way

We first guarded only against relays that make beats young. A test relay that claimed to be next to every origin, and added 28 s to each age, silenced
origins for the nodes below it within 25 s. Its copy came first, and an age never falls, so honest copies could not mend it.

Taking the youngest copy would mend that, but would let any one neighbour undo the hop sum. Instead, a push whose hop sum is over twice its age by
the owner's clock, plus 10 s, is not taken. The node pulls the same news, from other neighbours first, and takes whatever it is then told. An
honest network never trips this while clocks are right, and with wrong clocks it costs a round trip.

## Interleavings

Each is a test in `internal/summary/gossip`.

| what happens | what holds |
| --- | --- |
| An owner's clock is five minutes fast, and its beat waits in a paused planner's socket | The beat is never younger than the time since the owner died. |
| A relay gives a restarted node a dead owner's last beat, with an age of zero | The owner's clock shows it stale. The manifest is kept, for its pledge. |
| Random delays, pauses, restarts, and clocks wrong by minutes | The hop sum is never below the true age, and no version goes back. |
| A head arrives without its parts | The version before stays, under its own beat, until the new one is whole. |
| A layer is replaced | Keepers hold the old one for a lease more, since planners may still name it. |

A lying relay together with a wrong clock, and a clock that stands still, are met by [the neighbours' clocks](bugs/old-beat-made-young.md). An echo from the future ends the link's session.
