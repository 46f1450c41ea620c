# Over HTTPS a write that was given up undid a later one

**Found by** the independent tester of the running cluster.

**How it showed.** Node.js sent a write on a new connection, and all but its first packet were lost. It gave up, and another client wrote the same id. When the lost packets were sent again,
the old write replaced the acknowledged one, 10 times in 10.

**Cause.** The first packet had the end of the handshake and the request's head, in a record that was not whole. `crypto/tls` read both together, and the node dated a request by the first read
that was made for it, which was that of the late packets. The same held for part of a record that was read with an earlier request.

**Fix.** The node follows the bounds of TLS records as it reads them (`api/tlsrecords.go`). The [earliest arrival](../write-order.md) of any byte is that of the first byte of its record. None of 10 was then undone.

The independent reader of that fix showed the same with a head that is cut in two, whose first part comes with the handshake or the request before, with TLS or without. So the handshake is now read
a record at a time, and takes nothing of a request with it. And a head of which `net/http` has four bytes without a read keeps the date of the request before it, as a whole one always did.

**Cost.** A handshake takes a few more reads. Dating a connection's first request from its handshake would have been simpler, but would refuse writes on connections that were opened ahead of need.

**Test.** `api.TestAWriteWhoseTLSRecordWasReadInPartKeepsItsDate`, `TestAWriteWhoseHeadWasReadInPartKeepsItsDate`, `TestTLSRecordsAreFollowedHoweverTheyAreCut`.
