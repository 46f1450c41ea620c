# A start could need more memory than the process that had been killed

**Found by** the independent tester of the port, as a lead.

**How it showed.** A node took two FeatureCollections of 57 MiB at a peak of about 700 MiB. With both still in its logs, a start took 1,064 MiB. Under a limit between the two, every start would be killed.

**Cause.** The replay read all logs at once, and kept the buffers of both writes, where the running node had been flushing the first.

**Fix.** It reads one log at a time, and turns a buffer of over 48 MiB into a segment before it goes on. The same start takes 607 MiB. Both figures are the peak resident memory with `--memory-mib 480`; no limit was imposed.

**Cost.** Such a start waits for that flush. On a disk with no room for the segment it still needs the larger amount.

**Test.** `store.TestAReplayHoldsOneLargeBatchAtATime`.
