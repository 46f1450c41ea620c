# A record that waits in the machine's own queue leaves after its delete is acknowledged

**Found by** the independent tester of the fixes to HTTP and search (answers-3). It is what remains of [a wider bug](record-sent-after-delete.md), and is open.

**How it showed.** With the node's network card slowed to 1 Mbit/s, 4 to 38 records of a page left up to 0.8 s after the acknowledgement. In 3b1e79d it was 763 records and 16 s.

**Cause.** `roomOf` takes room in the congestion window to mean that bytes can leave now. They may wait in the card's queue, and a hold outlasts its lease by only 10 ms.

**Fix.** None was tried. Giving the kernel less would shorten the wait, but other traffic shares that queue, and a packet in it cannot be taken back.
A whole fix needs the delete to wait until the planner says that the bytes have left, which changes the protocol.

**Test.** `bugs/run slow-uplink`, which is expected to fail.
