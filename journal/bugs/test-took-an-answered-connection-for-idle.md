# A test took a connection for idle as soon as it had its reply

**Found by** a developer who ran the tests on cores that stand still at random.

**How it showed.** `port.TestTheIdlestConnectionMakesRoomAndABusyOneDoesNot` waited a minute for the idlest connection to be closed, in 4 of 150 runs under the race detector on busy cores.

**Cause.** The test was wrong. A server counts a connection as idle only after its reply has left. The next connection could be served meanwhile, and was then the idlest.

**Fix.** The test opens the next connection once the server has counted the first as idle. It then passed 150 of 150 runs.

**Test.** That one.
