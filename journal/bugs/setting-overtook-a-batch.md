# A setting on shore dropped an interrupted batch

**Found by** the independent tester of chains of clients (chains-1).

**How it showed.** The shore hid a boat's source while a batch was cut short. The next `forward` gave up 98 edits, a delete and a hiding, with exit 0.

**Cause.** A setting rewrites every record of its source, and any write since a batch began counted as a correction.

**Fix.** Such a rewrite of a forwarded record notes the sequence since which nothing else has written it. Every other write removes that mark. A record that was really overtaken still takes a stricter value from its sender.

**Cost.** One more property on those records.

**Test.** `sourcetest.TestASettingOnShoreCostsAnInterruptedBatchNothing`.

**Rejected.** Comparing contents cannot tell an untouched record from one that was corrected back. A log entry beside the rewrite would not be atomic with it.
