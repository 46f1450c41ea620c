# Three faults that the tests of links let through

**Found by** the review of changed fault tests (K231, K233). The third showed when other fixes changed the history of a simulated test.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Among 250 members, one whose handshakes stalled was dialled 2.5 times in 30 s. The test had lost its limit of 2 | The long wait after a stall had been removed, since it slowed a busy start | From the third stall of an outage, an idle link waits up to twice the longest wait |
| 15 s after a host's datagrams were blocked, 1.6% of its asks failed. The test had been given 30 s | Lost soundings cut the rate to its least before they counted as blocked | Such soundings go on the stream too. If that meets no queue, the limit is lifted |
| A machine whose host held packets up for 60 ms answered under 85% in 51 of 100 histories. The test had one that passed | Waits counted as noise only after 1.5 s of cuts, and the allowance came from one reading | Two pings that arrive together, though many bytes left between them, met no queue. One history in 100 now fails |

**Cost.** An idle link to a member that stalled thrice returns after up to 60 s among 1,000, unless either end needs it.
At twice the capacity of a true line of 5 Mbit/s, 0.4% of the packets are dropped in place of 0.1%, and 36.8% of the asks are answered in place of 37.4% (means of 100 worlds).

**Tests.** `link.TestInACrowdADialThatTimesOutIsNotSoonRepeated`, `simlink.TestAServerWhoseDatagramsAreBlockedGoesOnByStreams` and `simlink.TestAMachineThatStuttersIsNotHeldToARate`.

**What remains.** `simlink.TestAMachineFindsItsUplinkAndStaysUsefulBeyondIt` passes on its seed, and would miss a limit in over a third of other worlds, before and after.
