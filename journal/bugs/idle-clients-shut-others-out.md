# Idle connections shut other clients out

**Found by** the independent tester of known bugs (seeds-12, K150).

**How it showed.** Under a limit of 1,024 files, 1,100 idle connections left another client with no reply.

**Cause.** Nothing bounded connections, and an idle one was kept for five minutes.

**Fix.** Beyond half the limit, those that have waited longest for a request are closed, once they have waited a second.

**Cost.** A client whose pool is that large must connect again.

**Test.** `port.TestTheIdlestConnectionMakesRoomAndABusyOneDoesNot`.

**What remains.** Connections that each hold a request open are bounded only by their timeouts.
