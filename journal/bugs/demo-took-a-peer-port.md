# A demo chose ports that a stopping node still held

**Found by** `TestDemoLeavesNothingBehind`, which failed once under the race detector with "address already in use" on a peer port.

**Cause.** A reservation tried each port only on 127.0.0.1, and peer ports lie on other addresses. By reading, the holder was a node of the test's other demo: once that is killed its reservation ends, and its nodes close their peer ports last.

**Fix.** A reservation tries each port on all addresses.

**Cost.** None known. A port that is in use on any address now moves the demo to others.

**Test.** `cluster.TestAPortInUseOnAnotherAddressIsNotReserved`.
