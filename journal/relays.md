# Relays

**Status: current.**

Nearly half of the profile's members cannot be dialled, and two such members never met. Among 260 simulated nodes a third never became ready, and no answer was good.
With relays all were ready after 25 s, and 90.5% were good with the old planner, against 88.8% for version 3 with no NAT at all. [The format](link-format.md#relays) has the circuits and envelopes, and the options that were rejected.

## Decisions

| Question | Answer | Why |
| --- | --- | --- |
| Who can be dialled? | A machine asks three members to dial its address in the roster, and most of them decide | One may be behind the same router. A machine that a distant member has dialled skips the test |
| When is a relay tried? | After a straight dial fails. At once if the peer has no address, or was relayed | Any address may work. The price is 4 s at a start, where a router swallows the dial |
| What if the peer is simply dead? | A detour to a member that could be dialled waits up to 30 s among 1,000, and at first tries one relay. [Later ones try six](bugs/relays-of-a-cut-pair.md) | Otherwise 20 deaths would cause 80,000 calls at once (calculated) |
| Which relays? | Three near ones, by round trip and known rate, with some chance. Mirrors count | The detour is short, and neighbours do not all choose one |
| How is a silent relay found? | A ping every 0.8 s. Three misses, 0.4 s apart, while another relay answers | TCP takes 6 s, and never notices a paused process. If none answers, the fault is likelier our own |
| How is a new address found? | A relay's pong says that the ping came from elsewhere, or a greeting sees another address. Every connection then sends an empty frame | The far kernel resets the dead ones within a round trip, and sound ones lose nothing |
| Idle connections behind NAT | A keep-alive every 25 s, and every minute once a machine knows that it can be dialled | The profile's routers forget after 30 s |
| The limit | Envelopes past three quarters of it are dropped. Circuits get their credit late | A datagram has a retry through another home, and a stream cannot lose anything |

## Measured

| Until every link is up and off the lost relay | Killed | Unplugged | Paused |
| --- | --- | --- | --- |
| 12 simulated machines on the profile, 7 behind NAT, six worlds | 1.1 to 1.8 s | 2.8 to 3.7 s | 2.6 to 3.9 s |
| 10 real nodes in three sites, 4 behind NAT | 0.5 and 0.8 s | | 2.2 and 2.4 s |

At first a paused relay took over 5 s in two of the six worlds. A relayed round trip can be 550 ms, and a new circuit took three.
Now the first redial starts TLS without waiting for the far end to accept, the pings come a little sooner, and a relay that has missed one is tried last.
The callee then took that early flight for a round trip of nothing, and planners chose such keepers as near. It now times from its own first write.

After a change of address, all idle links carried a message again within 10 s in those worlds. With 16 real nodes and Linux's NAT, each member found the node again within a second.
`.ci/relays` judges the history of ten nodes, seven of them behind NAT, while relays are killed and paused.

On the profile, what relays carry is a third of the bytes that are charged to a search. That includes relayed gossip and layers, since a relay cannot tell them apart.

## Open

- A pair's datagram key ends with its circuit, so its asks fail while a lost relay is replaced.
- Gossip chooses its neighbours with no regard for their lines, so some of it is relayed. Witnesses prefer good lines, and an owner avoids poor ones when it sends out layers.
- No hole is punched.
- A second copy of a node with no address cannot be found by dialling that address, so it [runs on, and leaves the links to its original](bugs/copies-behind-nat.md).
