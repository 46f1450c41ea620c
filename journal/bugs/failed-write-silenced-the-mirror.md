# A failed write kept a sound mirror from answering

**Found by** the independent tester of membership (members-1).

**How it showed.** A write got a 503 while the mirror hung, and the node then restarted. With the node down, the mirror answered nothing. A node that was refilled from it stayed `recovering`, for a write that it had never acknowledged.

**Cause.** A start told the witnesses of the last write on the disk, without waiting for the mirror.

**Fix.** A node with a mirror begins by reporting the last write that its mark or a witness already knows of. It reports the rest once the mirror is level. After `vouch` or `accept-loss` it reports all at once, since those may know too little.

**Cost.** None.

**Test.** The story `mirror-lacks-a-failed-write`.
