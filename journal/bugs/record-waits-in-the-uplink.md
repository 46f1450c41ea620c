# A record that waited in the machine's own queue left after its delete was acknowledged

**Found by** the independent tester of the fixes to HTTP and search (answers-3). It was what remained of [a wider bug](record-sent-after-delete.md).

**How it showed.** With the node's network card slowed to 1 Mbit/s, 4 to 38 records of a page left up to 0.8 s after the acknowledgement. In 3b1e79d it was 763 records and 16 s.

**Cause.** `roomOf` took room in the congestion window to mean that bytes can leave now. They may wait in the card's queue, and a hold outlasted its lease by only 10 ms.

**Fix.** A packet in that queue cannot be taken back, so the delete waits. A record counts as sent once the client's machine has acknowledged it (`api/outbound.go`), which covers lost packets and queues further on too.

- For a client on another address, each ask says so (field 25). The owner or its mirror then holds the records until the planner cancels that ask, and for at most 9 s past the usual hold.
  The planner cancels once the lease is over and all that it wrote is acknowledged. It keeps the socket open to see that, even after the reply has closed it.
- The owner's first estimate of a delete's wait is the longest. The delete looks again every 250 ms, and asks the mirror again.
- A listing and an echo stay known to deletes until they are acknowledged.

The long hold is taken before any byte is sent, and silence keeps it. So a planner that is paused or killed, and whose kernel goes on sending, is covered.

**Cost.** One more message for each ask of such a search. A delete waits up to 9 s longer if a planner that has its record stops or runs late, or that planner's client vanishes. On a link that is never idle, it also waits for the rest of a stretch.
A client on the node's own address costs nothing. An owner of an earlier release skips the field, and holds as it did. A node of an earlier release does not ask its mirror again, and waits for the first estimate.

**What is left.** A wait of over 9 s in the network, and less where the owner restarts during a search with a long deadline. Some bound is needed: an owner cannot tell a planner that is dead from one that is paused with the record in its queue,
so without one a dead planner would hold up deletes for good.

**What failed.** These were worked through, and not built. Giving the kernel less only shortens the wait, since other traffic shares the queue. Extending the hold once bytes are seen to wait fails for a paused planner, and that message stands in the same queue.
The kernel's count of bytes that have not reached the card misses a queue in the host of a container.

A cancel was sent as a datagram that awaits a reply, and has none. It now takes the stream.

**Test.** `TestADeleteWaitsUntilAClientOnAnotherMachineHasItsRecord` in `cmd/tidewater`, whose client drops the reply for 2.5 s. It takes the place of the script with the slow card, which needed root and now passes.
`answer.TestRecordsLingerUntilTheirOwnPlannerReleasesThem`.
