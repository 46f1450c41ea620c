# A slowly read record was fetched whole again every 0.8 s

**Found by** the independent tester of the fixes to HTTP and search (answers-2). It came with [the lease of a slow reply](record-sent-after-delete.md), and was in no release.

**How it showed.** Eight slow readers of a 2 MB record moved 670 MB over a 100 Mbit/s link, in place of 32. One small search in seven was refused meanwhile.

**Cause.** Each renewal of a lease fetched and parsed the records, only to compare them with those that it had.

**Fix.** A renewal asks for ETags in place of records (field 21 of a search ask). The owner holds the records as before.

**Cost.** The owner still reads and hashes them. An owner of an earlier release skips the field and sends the records, so the traffic stays until it is upgraded.

**Test.** `node.TestASearchForETagsFetchesNoRecords`.
