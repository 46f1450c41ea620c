# The kernel sent a record again after its delete was acknowledged

**Found by** the triage of the known wrong answers (triage-2). The manual blamed a network that holds packets, but this one only dropped them.

**How it showed.** A client's link was down for 11 s. The delete was acknowledged at 9.1 s, and the record arrived at 13.3 s.

**Cause.** [The wait for a client's acknowledgement](record-waits-in-the-uplink.md) gave up after 9 s, and left the socket retransmitting.

**Fix.** Each write of records is due by a time, and the connection ends half a second before that unless the write is acknowledged.

| the process | what ends the connection |
| --- | --- |
| runs | It resets it. That also ends a trickle, which no timeout of the kernel does. |
| is paused | `TCP_USER_TIMEOUT`, or `TCP_RXT_CONNDROPTIME` on macOS, less two timeouts of retransmission, since the kernel counts from its first. |
| is killed | `SO_LINGER` of zero, which turns the close at its death into a reset. A node that is stopped first waits for its replies to arrive. |

All of it is beneath TLS. A mirror's port serves no records. An owner that restarts forgets its holds and waits 10.1 s, so a write is also due 10.1 s after its ask, and a long page asks again in time.
A search for a remote client [ends after 8 s](../check-of-the-seams.md#the-two-cases-that-were-left), which leaves its first packets 2 s.

Two things spare honest clients. Both options are lifted as soon as all is acknowledged: left on, as in the first trial, the timeout also ends a large reply without records to a client that
stops reading, and an idle connection that loses one keep-alive. And no more is written while a byte has been unacknowledged for a second, or TCP would fill a slow link's queue until a record took 9 s to cross it.

**Cost.** Four more system calls for a reply to another machine. A client whose link is down for 8 s in the middle of a reply must ask again, and so must one under about 14 kbit/s, where TCP's first ten packets take that long.

**What is left.**

- A packet that a queue really holds for 9 s.
- A trickle from a node that is frozen together with [its warden](a-paused-planner-trickled-a-deleted-record.md).

**Not built.** Asking the owners again while bytes are unacknowledged would carry a reply over a longer outage. It needs a map from bytes in flight back to records, for a client that can simply ask again.

**Test.** `TestNoByteOfAReplyIsSentAgainAfterTheDeleteOfItsRecord`, `TestAClientOnAnotherMachineMayStopReadingForLong` and `TestANodeThatStopsLetsItsRepliesArrive`, in `cmd/tidewater`. The macOS half is compiled, and was not run.
