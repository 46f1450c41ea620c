# Beside a write, a complete count lacked its largest bucket

**Found by** the independent tester of the core (core-5).

**How it showed.** Bulks switched 600 records between two values, in an archive with over 1,000 tags. One complete answer in 25 had neither value, and no `hidden_up_to`.

**Cause.** Such an archive is asked twice. The keys and the bound on all others came from the first reply, and the counts from the second, which was read after another write.

**Fix.** The planner compares the write sequences of the two replies. If they differ, it raises the bound by all that the second leaves out. No format changed.

**Cost.** Such an answer has a loose `hidden_up_to`, also after a write that changed little. So does each that asks a member twice which gives no sequence.

**Not tried.** Keeping the owner's snapshot between the asks would give the true buckets, but each ask of a pair may go to either machine.

**Test.** `planner.TestAWriteBetweenTwoAsksHidesNoBucketUnsaid`. Its first form let the planner ask deeper, and so never reached the fixed keys.
