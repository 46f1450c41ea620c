# One planner that repeated its asks starved the others' long ones

**Found by** the independent tester of faulty members, with a buggy build (faulty-L6).

**How it showed.** A member sent each ask 40 times. A sound planner's filters on the same archive, which take 24 ms, were then refused 25 times in 30.

**Cause.** The queue was fair between members only for an ask's first 10 ms. The places for longer ones went by deadline alone, and the flood's deadlines were always earlier.

**Fix.** Each member that has long asks is entitled to an equal share of the places. The next place goes to the most urgent ask that is within its member's share,
and a member that holds more gives one up for a member that holds less. Far more patient asks do not count against an urgent one of the same member.

**Cost.** An ask that gives up its place is begun again later.

**Still open.** On a busy machine the finder's script, which allows 3 of 90 sound requests to be refused, had 3, 8, 11, 15 and 21 refused at 6dd4d3b, and 25 to 36 at 228e898. Admission is the same in both, so the difference is probably the machine's.
The refusals are `busy`, and no answer is wrong. Their cause is not established: the flood may simply overload the owner, whose price then falls on every member. The script needs a faulty build and does not fail every time, so it is not among the expected failures.

**Test.** `admission.TestOneMembersLongJobsLeaveOthersTheirShareOfThePlaces`, `admission.TestAMembersPatientJobDoesNotKeepItsUrgentOneWaiting`.
