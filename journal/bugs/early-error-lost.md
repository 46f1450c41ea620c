# An early 401 was lost if the client had said `Connection: close`

**Found by** the independent tester of the HTTP port (port-14).

**How it showed.** A client that was still sending a write of under 256 KiB got a broken pipe, and nginx made a 502 of it.

**Cause.** The node left small bodies for net/http to discard, which discards none on a connection that is closing.

**Fix.** `sendEarly` discards those itself.

**Cost.** None.

**Test.** `api.TestAnEarlyErrorReachesAClientThatIsClosingAndStillSends`.
