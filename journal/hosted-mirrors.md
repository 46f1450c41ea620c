# A pair's link through a relay, and hosted mirrors

**Status: current.**

Mirrors are of use only if nearly everybody has one. Many members have one machine, and nearly half cannot be dialled, so a fifth of all pairs of members cannot meet straight.
And a cut of only a pair's own link [stopped the mirror](bugs/no-relay-within-a-pair.md).

## The link

| Question | Answer | Why |
| --- | --- | --- |
| One dial that tries each way, or a loop for each? | Three loops: the node's dial, the mirror's, and the node's call through a relay | A dial that a router swallows takes 5 s, and would hold up the others |
| Who calls? | Only the node. It also watches a connection that the mirror dialled | A node makes a second dialler wait 1.5 s, in case it is a copy. A mirror does not |
| When is a connection given up? | A ping is 0.25 s late, a handshake by any way succeeds, and still nothing has come | Silence alone may be a paused process, which no other way would cure |
| How does a node that is being refilled find a relay? | After 3 s it dials three machines at random, from a port that nobody knows | With its whole mesh up, every planner would wait for it, where now they find it down at once |

Among 8 pairs, `nft` dropped the packets between one node and its mirror for 12 s. Each client sent ten requests a second. One run each:

| | Before | Now | Now, only TCP towards the node |
| --- | --- | --- | --- |
| Longest write at the node | 2.9 s | 1.5 s | 1.5 s |
| Writes at the mirror | None in the 12 s | One 503, after 1.5 s | The same |
| Searches of its archive at the mirror that failed | 58 of 178 | 1 of 188 | 0 of 199 |

So the cut still costs 1.5 s, nearly all of it to notice. More pings would shorten that, and cost every idle pair CPU.

## Hosting

The mirror is an ordinary one, in a folder of the host's.

| Option | Verdict |
| --- | --- |
| Run it inside the host's process | No. They would share a limit on memory, and each other's crashes |
| Leave it to the host's service manager | No. That is a unit file, and not one command |
| A child that ends with its standard input | Chosen. It leaves no orphan after a kill, on any system |
| `mirror use HOST`, with the key from the roster | No. A steward could then admit its own key, and be sent the records |
| Admit the mirror without a steward | Not built. Every machine's key is in the roster, so a steward's step remains between the two commands |

`mirror use` refuses until the roster has the mirror. One that is filled and not admitted would stop the writes whenever its host is down.
A new mirror knows no member until it knows of its admission, and behind NAT its node cannot tell it. So it reads that from its host's folder.

Not built: a limit on the disk that a hosted mirror takes. Witnesses are still chosen with no regard for the host, so its loss may take the mirror and one witness at once.
