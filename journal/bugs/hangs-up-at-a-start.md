# A starting node with a mirror hangs up on searches (open)

**Found by** an independent tester who recorded clients' requests under load and faults.

**How it shows.** The node refuses searches, with coverage, while it compares its disk with its mirror's. It then closes its port for a moment. In five starts under eight clients, about eight accepted searches got no reply, and 170 connections were refused. No answer is wrong.

**Cause.** `api.ServeRecovering` and `api.Serve` each have a listener of their own, and the node opens between the two. A reopening within the process, as after a fork or a move, closes the listener too.

**No fix has been tried.** One listener would have to outlive both servers. It also dates each request's arrival, on which the order of writes rests, so a mistake there could lose a write.

**Test.** `bugs/run hangs-up-at-a-start`, which is expected to fail.
