# Writes resumed late after a cut that dropped packets

**Found by** the independent tester of the operator's tools (tools-13).

**How it showed.** After a cut of 3.5 s between a node and its mirror, writes took 1.3 to 1.6 s to resume, where 0.5 s is promised.

**Cause.** TCP had backed off past the end of the cut, so nothing was heard until the link's 5 s of silence ended it.

**Fix.** Once a link has been silent for 1.5 s, the node tries a new connection every 150 ms. If one succeeds and the old one is still silent, it dials again. Writes then resumed after 0.22 to 0.25 s.

**Cost.** Up to 25 handshakes in a cut. A write that was waiting on the old link gets a 503.

**Test.** `mirror.TestAStaleLinkIsReplacedOnceTheMirrorCanBeReached`.
