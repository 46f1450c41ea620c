# A forwarded listing outlived a delete

**Found by** reading, when [forwarding](../second-machine.md) was built.

**How it showed.** A slow client of the mirror got a record in a listing after the node had acknowledged its delete.

**Cause.** Only the process that took a delete withdrew listings. So the same held for a listing or an echo that a machine was still sending when it lost the lead.

**Fix.** The follower sends the listing under a permit of its own. Each machine withdraws its replies as it shows the other's deletes, and counts the bytes on their way in its answer to rule 10.
It sends only under a lease, which covers a delete that it has not heard of. A mirror that is not paired has neither, and refuses listings.

**Test.** `TestAForwardedListingNamesNoRecordAfterItsDelete`.
