# The original of a cloned machine went on answering

**Found by** the designers, who recorded it as a limit (K4), and shown on real processes by the independent tester of histories.

**How it showed.** A clone with the same host name and machine id took over from a paused node, and acknowledged a delete. The original woke out of the members' reach, and returned the record.
Unrelated machines passed for one with a chance of 1 in 65,535.

**Cause.** A clone reads exactly what a reboot would, and nothing made the original stop.

**Fix.** Under witnessed writes a node reads its records, sends beats and votes as a witness only for 10 s after asking n − r + 1 of its n witnesses, where r is a read quorum, if they still held its claim. It asks every 4 s, and a write's receipts count too.
A start that knows of its predecessor's end only by a reboot or by `vouch` takes no write for that lease and the longest search. A file keeps that wait across a restart.
A claim also carries 31 more bits of the machine's name, in a field that earlier releases echo unread.

**Cost.** A node that is cut off, or one of two whose partner is off, cannot answer for its own archive after 10 s, unless its operator runs `vouch`. A node that wakes from a longer pause is missing for one round trip.
Writes wait 20 s after a loss of power. An idle node sends six small polls every 4 s.

**What failed.** A tester broke the first version. Without its lease the original went on voting, and sending beats by which a neighbour ruled it out. And a clone that restarted just after its claim forgot to wait.
Renewing with a full tell made witnesses take a node for searchable that could send and not receive, so they never listed it.

What remains has runs that no node can tell apart. A node under another pledge must serve while it is cut off, and hears the same silence whether or not a clone has started. A clone of a running process's memory has its claim too.
And an original of an earlier release keeps no lease.

**Test.** The story `witnessed-clone-and-original`, and `witness.TestMachinesThatShareAPlaceByChanceAreToldApart`.
