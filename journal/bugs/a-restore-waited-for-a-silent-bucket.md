# A restore waited for good for a silent bucket

**Found by** the independent review of the design (review-6).

**How it showed.** A server sent half of a file and then nothing. `restore` still held the node's folder 160 s later.

**Cause.** Only a reply's header had a time limit.

**Fix.** Each connection to a bucket fails after a minute in which no byte has passed. That covers uploads and lists too.

**Cost.** A download that falls silent fails the command, which must be run again.

**Test.** `s3.TestATransferEndsOnceTheServerFallsSilent`.
