# A client that pipelined writes was refused after 15 s

**Found by** the independent tester of the fixes to the HTTP port.

**How it showed.** One client sent writes of new ids without a break, with 64 in flight or over a slow line. After 15 s nearly all got a 503 that blamed another request. Nothing was lost.
d996993 has the first case. The fix for [heads that were read ahead](write-dated-by-its-tls-record.md) brought the second.

**Cause.** A head that was read ahead took its earliest date from the request before, and a socket that is never empty gave no later one. So each request might be as old as the first, and older than the writes that the node remembers.

**Fix.** Two more lower bounds. Bytes that the kernel had not counted at one read came after it. And the server's buffers are bounded, so what lies in them came after the bytes that were read that much earlier (`readahead.go`).

**Cost.** A TLS connection is read 32 KiB at a time. The date lags by up to 16 KiB, or 150 KiB under TLS, so an unbroken pipeline is still refused on a line that takes 15 s for those. macOS has no count of bytes.

**Test.** `api.TestALongPipelineIsNotAsOldAsItsFirstRequest` and `TestBytesThatTheKernelLackedAtOneReadCameAfterIt`.
