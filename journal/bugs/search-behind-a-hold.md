# A search waited behind a write that had been answered

**Found by** `.ci/hidden`, in one search of 6,056. With a deadline of 100 ms it took 221 ms at a mirror, which answered others meanwhile in 2 ms.

**How we knew.** We first suspected the shelves, the client's share and a lost packet. But the answer was complete, and its `as_of` was newer than that of a search sent 113 ms after it.
So it had begun late, with a new deadline, which a search gets if it lay behind a write on its connection. The mirror's last reply, 33 ms before, was the echo of a forwarded write.
The history does not name connections, so that the two shared one is inferred.

**Cause.** A short write that admission holds waits in its turn. A forwarded one takes no turn on the machine that forwards it, so its hold was waited out as the handler returned.
By then the echo had left, and the client had sent its next request. That was not read for 250 ms, which is one more try at admission.

**Cure.** What is left of a hold is waited out apart from the handler. `TestNoSearchWaitsForTheHoldOfAWriteThatWasAnswered` fails without that.

**Left as it was.** Such a write is slowed only by the leader's admission. If its hold at the follower ends in a refusal, the follower counts it as refused, though it was written.
