# A MAC stood in for a manifest's signature

**Found by** the designers, who recorded it as a limit (K17), and the independent tester of faulty members (faulty-L1).

**How it showed.** Whoever had a node's key could forge any other member's manifest to that node. And one member that signed a version wrongly, with
right MACs, had all running members take it. A sound member that then restarted got no MAC, refused the version from every neighbour, blamed them all, and never became ready.

**Cause.** Gossip took a head on its owner's MAC, which convinces only its one reader, and then relayed and listed it as checked.

**Fix.** Every signature is checked. The MACs, their secrets and the lists of followers that routed them are gone. Their two fields stay on the wire, empty, so releases mix.
Members of an earlier release can still list a version that is badly signed, so a start no longer waits for a version that has failed its check.

**Cost.** `BenchmarkColdFrame` gives 35 µs a version, where [seals](../seals.md) took 13 to 18 on another machine. That entry measured signatures at a fifth of the CPU
of 1,000 busy nodes on one machine. `TestCosts` allowed 0.1 signatures a version, and now allows one.

**Test.** `gossip.TestAnOwnerThatSignsBadlySilencesOnlyItself`, `TestAVersionThatFailsItsCheckDoesNotHoldUpAStart` and `TestTheListsOfAnEarlierReleaseAreSkipped`.
The tester's script needed the bad version to spread, so it gives no verdict now. Another tester's copy, which goes on once the version is either taken or refused, holds.
