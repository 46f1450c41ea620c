# Among 1,000 members, answers were incomplete a minute after a start

**Found by** the developers, in [a measurement across three sites](../mirrors-across-sites.md#2-down) (K29).

**How it showed.** With no fault, 3 to 4% of the answers were incomplete a minute after a load or a restart. The nodes used 5 to 8 cores more then than later.

**Cause.** Most likely, links that were not yet made. A first ask waits for TCP, TLS and the greeting, so it takes four round trips: 800 ms between the farthest sites, where the deadline is 750.
Among 1,000 a node was ready once a sample of 64 had answered and 3 s had passed. The mesh needs [1,000 CPU seconds](../transport.md#warming-the-mesh), and gives way to a load. That also explains the extra cores.

We could not repeat the run at its size. These are real processes on 5 cores, with packets held to give the same three round trips:

| Nodes | Round trips | Links of a sample of the nodes | Searches | Incomplete |
| --- | --- | --- | --- | --- |
| 250, after a load and after a restart | none | not counted | 5,994 | 0 |
| 130, just after a restart | up to 200 ms | 6% not yet made | 202 | 1 |
| the same, for the next 45 s | up to 200 ms | all made | 1,473 | 0 |
| 170, after four restarts | up to 200 ms | all made, but for up to 0.7% down | about 9,500 | 2 |

At these sizes a start's own polls make nearly every link, even with the warmer slowed down, so the effect is small. The two at 170 came within 20 s of a restart, and we did not find their cause.

**The cause is not confirmed.** `bench/coldlinks.py` restarts such an alliance, and sends 400 searches of three archives each as soon as it is ready. On 3 cores:

| Build | Nodes | Ready after | Links not yet dialled | Incomplete |
| --- | --- | --- | --- | --- |
| 3b1e79d | 150 | 23 s | none | 0 |
| 3b1e79d | 200 | 88 s | none | 0 |
| With the fix | 150 | 40 s | none | 0 |
| 3b1e79d | 240 | not within 4 minutes | | |

We also tried a scale model of both builds, with a sample of 8 and the warmer at its slowest. Among 100 nodes all links were still made, and no answer was incomplete; 220 were not ready in time.
A trace of its dials shows why: the polls, the witnesses' messages and gossip's choice of neighbours dial over 30 members in all at each start. So the test needs far more members than three cores bear.

**Fix.** A node with any member 50 ms or more away is ready only once it has dialled every member, or after 5 minutes. Each link has two ends, so all have been tried when all nodes are ready.

**Wrong guess.** That keepers which lack layers after a load make searches too wide. With no distance, no answer was incomplete.
Nor was any of 2,000 in the simulation of 1,000 members in three sites, 23 s after their start with 2 million records. Its links need no handshake.

**What remains.** A search before that, or over a link whose handshake failed and has yet to be repeated, can still time out, and says so. Sending the ask with the greeting would save one round trip in four, which a search of several stages cannot use.

**Cost.** Such a node is ready later: among 1,000, after at least 15 s, by the pace of its dials. It answers meanwhile.

**Test.** `link.TestACoreWithDistantMembersIsIntroducedOnlyOnceItHasDialledAll`. `bench/coldlinks.py` is the test at size, and has not been run there.
`peer.TestAFirstAskOfADistantMemberIsAnsweredWithinTheDeadline` is expected to fail. Through a relay that adds 200 ms to each round trip, TCP's own included, a first ask takes 810 ms and a later one 202.
That shows the suspected cause, and not that it was the cause among 1,000.
