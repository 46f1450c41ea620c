# After a restart of all, one machine never got its links back

**Found** in the [first run of a billion](../full-size.md), with 2,000 processes on 72 machines in three sites.

**How it showed.** Four minutes after the restart, none of the 50 processes of one machine was ready, though 40% of its CPU was idle. Its network carried all that it could, about 100,000 packets a second each way.
It had 99,584 connections half open, and made 3,073 dials a second. Half of its links were down, and most of the others relayed. Its witnesses' replies were lost among the rest. A second, slow machine was stuck too.

**Cause.** A redial waited 100 ms, doubled for each failure. That suits a refusal, which costs two packets. But a dial that times out has sent several SYNs, or half a handshake, and six such came back to back.
So the first timeouts raised the load that had caused them. The warmer gives way to congestion, but it learns only from handshakes that succeed, and only at the dialler, to which these were 50 links of 2,000.

**Fix.** Among 64 members or more, a dial that times out is followed by the longest wait at once, up to 30 s among 1,000. A later one that connects and then stalls waits up to four times that.
A message still causes a dial within 2 s, and a member that restarts dials the others itself. Peers that are known to be behind NAT keep the quick redials.

**Cost.** At first one stall was enough for the long wait. Among 1,000 nodes on one machine, a few searches then lacked an `unreachable` member soon after a start, which we took to be the cause.
After a short partition, an idle link of a large alliance comes back within 30 s, where it took about as long as the partition.

**Test.** Among 250, a stalled peer drew under 2 dials in 30 s from each, for 2.5. No test had a line that the dials fill, so this showed fewer dials, and not that every such jam clears.

**It did not cure the jam,** and links came back later after a restart. [Pooling the state of the links to one host](../jams.md) has replaced the long waits.
