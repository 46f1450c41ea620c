# A listing seemed to bring a record just after its delete (no bug)

**Found by** the independent checker of clients' histories, three times.

**How it showed.** A reply of `/list` had a record 0.1 to 0.3 ms after the delete's reply, by the times at which the checker's goroutines had read the two.

**Cause.** The client's own scheduling. A listing leaves through [the same door](record-sent-after-delete.md) as searches and gets, head and all. A delete that waits for it replies as soon as its last byte is written,
so the two replies come microseconds apart, and the longer one takes longer to read.

**How it was settled.** A listing of 1,000 records raced a delete of its last on a real node, and each reply was dated twice. Of 1,524 listings that had the record, 341 came within 0.3 ms of the delete's reply.
By the client's threads 22 came after it, and by the kernel's stamps of arrival none. That was commit d996993. With the [later listing](list-holds-loads.md) the counts were 1,483, 420, 16 and none.

**Fix.** None is needed.

**Test.** `api.TestEveryByteOfAListingLeavesUnderItsPermit`, beside those of the door.
