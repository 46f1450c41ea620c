# A test of records in flight failed if its core stood still

**Found by** a developer who ran the tests on cores that stand still at random.

**How it showed.** `delivery.TestALaterRecordGivesAnEarlierOneNoMoreTime` hung for a minute and failed, in 1 of 19 runs.

**Cause.** The test was wrong. It slept for 0.1 s between two records to a deaf client. If that took a second, the writer rightly sent no more (`longestQueue`).

**Fix.** The test hands the second record to `transmit`, which does not ask for room. It judges the same two limits, and still fails if either follows the later record.

**Test.** That one.
