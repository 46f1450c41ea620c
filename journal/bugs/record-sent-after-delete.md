# A record was sent after its delete was acknowledged

**Found by** the independent testers of the running cluster, of storage and of leads (history-2, storage-6, leads-22). K10 was known.

**How it showed.** A listing that began just before a delete, and the echo of a `PUT` or `PATCH` that waited for witnesses, sent the record after the 204.
So did any page that its client read slowly.

**Cause.** Only searches told deletes which records they held, and only until their replies began. The kernel then held megabytes more, and sent them at the reader's pace.

**Fix.** Every record leaves through `sendRecords` (`api/door.go`), which asks a permit before each write, and gives the kernel only what the client's window and
the congestion window have room for. So a paused node's kernel has nothing left to send. When the permit ends, the node hangs up.

- A search's permit is a lease. Once it has expired, the planner asks the owners for the ETags of the next stretch of records, which makes them hold those anew.
  If one has changed, a second ask has the owner say that it was not deleted in between. An owner remembers its last 131,072 deletes for that.
- A listing and an echo are sent by the process that acknowledges deletes. A delete waits up to 750 ms for those that have its record, and then ends their permits.
  A listing leaves out what was deleted while it was made.

**Cost.** An owner reads a slow reader's records twice or more, and one of an earlier release sends them each time. Its page is cut off if an owner does not answer for 30 s, or if a record to come has changed and its node is away for 30 s, has restarted or runs an earlier release. A delete may wait 750 ms for a listing.
A large reply is sent by polling, and so a little more slowly. What the kernel has been given can still [wait in the network](record-waits-in-the-uplink.md).
On Linux before 5.4 the kernel does not tell the window, and holds as much as it did.

**What failed.** At first the lease was renewed for a whole part of 256 KiB, so a page was cut off for a record that had left already. And the node hung up
with a reset, which kept a writer from reading its status.

**Test.** `api.TestASlowReplyIsCutOffOnlyIfItsRecordIsDeleted`, `api.TestASlowPageOutlivesAReplacementAndNotADeleteThatIsWrittenOver`, `answer.TestAnOwnerVouchesOnlyForRecordsThatItKnowsWereNotDeleted`,
`api.TestAListingLeavesOutWhatWasDeletedWhileItWasMade`, `api.TestAnEchoIsNotSentAfterTheDeleteOfItsRecord`.
