# A write from a client that had closed its sending half was stored, and got a 503

**Found by** the independent tester who followed up leads (leads-21).

**How it showed.** Every write sent as `nc -N` sends it was refused with blame on the witnesses, which were well.

**Cause.** The end of the client's bytes ended the request's context, and with it the wait for the witnesses.

**Fix.** A write's context does not end with its client's bytes. `withPlace` sees to that for every write, in place of one special case for the line of uploads.

**Cost.** A write whose client has left waits for its witnesses as any other does.

**Test.** `api.TestAWriteGoesOnWaitingWhenItsClientStopsSending`.
