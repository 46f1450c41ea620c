# On one core, a heavy client got a light one refused

**Found by** the independent tester of links (links-8).

**How it showed.** One client kept 16 cheap searches open at a node with one core, and got no 429. Another got a 503 for 14 of 53 searches, with a median of 122 ms.

**Cause.** Go runs a connection whose next request has already come ahead of one that waits in its poller. Each search ran to its end before the next began, so the gate of fair shares saw one at a time, and found nobody heavy. Admission then refused the search that had waited.

**Fix.** Searches that follow each other without a pause run in rounds of 5 ms (`shares.Rounds`). Between two rounds they wait inside the gate until all that is ready has been read. That wait counts as one for the CPU.
A favoured search skips it, and is no longer refused for having waited. The light client then got 99 of 99, with a median of 3 ms, and the script held in ten runs of ten.

The gate also read the time before it took its lock. Just after a halving to one place, it could so turn away a client that had nothing running. That has no test.

**Cost.** A busy node passes through a pipe once in 5 ms, and its searches then stand behind its other work once. We did not measure the peak rate.

**Not built.** A second Go processor, with which the script also held, would not help a node whose cores are all taken.

**Test.** `api.TestSearchesThatFollowEachOtherLetAnotherClientBeRead`.
