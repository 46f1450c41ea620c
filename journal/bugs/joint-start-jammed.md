# Members that started together on a busy machine never got linked

**Found** by a tester at the limits, on real processes (edge-2).

**How it showed.** Of 200 empty nodes on one core, none had a link after 240 s and 1,280 dials each. None of three restarts of 1,000 loaded nodes on 32 cores ended before memory ran short.

**Cause.** A handshake gave up its place among the 128 after 250 ms, on the belief that it then waited for a paused peer. On a starved machine all are that slow, so nothing bounded them. They timed out together after 10 s, and began again.
A dial's wait for its place also counted as the peer's silence, which led to a relay, and a second handshake.

**Fix.** The gates narrow as the process's timers come late, and neither a place nor a handshake's timeout counts that lateness. An acceptor drops a connection that has waited 7.5 s unanswered.
`cluster up` fits a crowd's memory to the machine. [The design and the runs](../joint-starts.md).

**Tests.** `peer.TestAStarvedProcessBeginsFewHandshakesUntilThoseEnd`, `peer.TestAHandshakesTimeDoesNotRunWhileItsProcessWaitsForACPU`, `peer.TestNoHandshakeIsBegunWithADiallerThatIsAboutToGiveUp`, `link.TestADialsWaitAtItsOwnHostIsNotHeldAgainstThePeer` and `cluster.TestACrowdAimsAtNoMoreMemoryThanItsMachineHas`.

**Cost.** A burst of dials begins with one, and takes about 50 ms to reach 16 and 90 ms to reach 128 on an idle machine. Where timers are 10 ms late, 20 run at once. On a starved one, a paused peer or an idle stranger holds its place for seconds, and is given up later.
