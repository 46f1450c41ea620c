# An idle node refused searches whose bodies came slowly

**Found by** the independent tester of the HTTP port (port-2).

**How it showed.** A search of 21 KB over a line of 1 Mbit/s was refused as overloaded 19 times in 20. Ten such clients made the node refuse everyone.

**Cause.** Admission took all the time from a request's head to the start of its search for a wait for the CPU. That included the body's way, its parsing, and earlier requests in a pipeline.

**Fix.** The deadline runs from the arrival of the request's last byte. The wait that admission hears of runs from then, or from the end of the connection's
request before if that is later, until the request has been read. Writes are admitted by the same date.

**Cost.** None known.

**Test.** `api.TestTheTimeThatAClientTakesIsNoWaitForTheNode`.
