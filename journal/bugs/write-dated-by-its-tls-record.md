# Over HTTPS a write that was given up undid a later one

**Found by** the independent tester of the running cluster.

**How it showed.** Node.js sent a write on a new connection, and all but its first packet were lost. It gave up, and another client wrote the same id. When the lost packets were sent again,
the old write replaced the acknowledged one, 10 times in 10.

**Cause.** The first packet had the end of the handshake and the request's head, in a record that was not whole. `crypto/tls` read both together, and the node dated a request by the first read
that was made for it, which was that of the late packets. The same held for part of a record that was read with an earlier request.

**Fix.** The node follows the bounds of TLS records as it reads them (`api/tlsrecords.go`). The [earliest arrival](../write-order.md) of any byte is that of the first byte of its record. None of 10 was then undone.

**Cost.** None known. Dating a connection's first request from its handshake would have been simpler, but would refuse writes on connections that were opened ahead of need.

**Test.** `api.TestAWriteWhoseTLSRecordWasReadInPartKeepsItsDate`, `TestTLSRecordsAreFollowedHoweverTheyAreCut`.
