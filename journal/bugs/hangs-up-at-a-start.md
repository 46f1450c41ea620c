# A node hung up on clients as it started or reopened

**Found by** an independent tester who recorded clients' requests under load and faults.

**How it showed.** A node with a mirror refused searches, with coverage, while it compared its disk with the mirror's. It then closed its port for a moment. In five starts under eight clients,
2 to 8 accepted searches got no reply, and 100 to 170 connections were refused. Any node did the same when it reopened after a fork or a move. No answer was wrong.

**Cause.** The recovering handler and the node's each had a listener of their own, and the node opened between the two.

**Fix.** One listener and one server last as long as the process (`api.Port`), and the handler is swapped (`port.Relay`). Now no search fails in those five starts.
Before a reopening, the node's requests get 11 s to finish, while new ones are refused as `recovering`. Those still running are then cut off.

We had feared for the order of writes, and half rightly. The recovering handler takes no write. But a connection now outlives a node, so a write can lie in its socket while a later one
is applied, and be read by the next node. All handlers therefore share one `writeorder.Order`. Records on their way to a client need nothing new: the next node holds deletes as after any start.

**What we did not build.** A server for each node over one shared socket. `net/http` hangs up on a request that it reads while it shuts down, which is the same bug, only rarer.

**Cost.** A port that is in use is now the first error of a start.

**Test.** `TestANodeHangsUpOnNoClientAsItStartsAndReopens` in `cmd/tidewater`, and `port.TestARelayLetsTheFormerHandlerFinishOrCutsItOff`.
