# One bulk on a thin line cost a node the lead

**Found by** the independent tester, with no fault: a paired node behind NAT, 7 Mbit/s up (`tidebench emulate --nodes 8 --mirrors --links thin,nat=60 --world 4851`).

**How it showed.** A bulk of 130 KB passed the lead to the mirror, and most bulks of 130 to 800 KB got a 503.

**Cause.** The first guess was that seven copies of the entry are too many. But the witnesses were sent 1.8 to 2.8 MB, where six copies are 0.85.
A long Append takes the stream, and its empty repeat overtakes it as a datagram. The witness said that it lacked the entry, and was sent it again.
After 2 s with no commit the leader counted as stuck, so the mirror took over.

**Fix.** An Append of 32 KiB or more gets a second for each 32 KiB, up to 6 s. Until then its entries are not sent again, and a leader that has its lease does not count that time as stuck.

| | Before, 2 runs | After, 3 runs |
| --- | --- | --- |
| Bulks acknowledged | 4 of 4, and 0 of 4 | 12 of 12 |
| Sent to the witnesses for 130 KB | 1.8 to 2.8 MB | 0.84 to 1.24 MB |
| Time of that bulk | 4.1 to 5.3 s | 2.1 to 6.1 s |

**Cost.** A long Append that really is lost is sent again up to 6 s later, unless the reply to a later long one shows the loss.
A leader that keeps its lease but cannot commit such an entry is replaced that much later. A dead one is replaced as soon as before.

**Not looked into.** While the mirror led, bulks of 320 and 800 KB that the node forwarded got a 503, which said that the mirror had stopped answering.

**Test.** `register.TestALongEntryCrossesAThinLineOnceAndKeepsTheLead`.
