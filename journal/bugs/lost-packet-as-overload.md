# A lost packet counted as an overload

**Found by** the independent tester of links (links-3).

**How it showed.** One packet of a distant client's POST was lost now and then. The idle node refused all ten of its searches, and half of a local client's. Loss on a member's link made a planner call itself halting.

**Cause.** The kernel's stamp on TCP data was taken for the time from which the process could have read it. A packet behind a lost one keeps its stamp while it waits for the gap to be filled, so a retransmission counted as a wait for the CPU.

**Fix.** `dial.Gaps` believes no stamp from before the moment at which a connection was last seen to have had a packet out of order. Such data is dated by the last packet that came in order. Clients' connections and members' links both use it.
To ask only whether the count has grown since the last read is not enough: a read can end at the gap, after the packet behind it has been counted.

**Cost.** After a loss a wait may be understated by 10 ms. A link makes one more system call for data that has waited over 1 ms. Linux before 5.4 has no such count, and behaves as before.

**Test.** `arrival.TestBytesBehindALostPacketArriveWhenItDoes`, `peer.TestAWaitBehindALostPacketIsNoLag`, `dial.TestOnlyStampsFromAfterTheLastGapAreBelieved`. None loses a real packet. The tester's script does, and holds in both forms.
