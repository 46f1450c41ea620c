# One planner that repeated its asks starved the others' long ones

**Found by** the independent tester of faulty members, with a buggy build (faulty-L6).

**How it showed.** A member sent each ask 40 times. A sound planner's filters on the same archive, which take 24 ms, were then refused 25 times in 30.

**Cause.** The queue was fair between members only for an ask's first 10 ms. The places for longer ones went by deadline alone, and the flood's deadlines were always earlier.

**Fix.** Each member that has long asks is entitled to an equal share of the places. The next place goes to the most urgent ask that is within its member's share,
and a member that holds more gives one up for a member that holds less. Far more patient asks do not count against an urgent one of the same member.

**Cost.** An ask that gives up its place is begun again later.

**That was not all.** On a busy machine up to 77 of the script's 90 sound requests were still refused, as `busy`. A log of each sound ask at the owner showed two more causes.

1. The owner's price followed the wait of the newest ask that had been started. That leaves out a greedy member's line only while others overtake it, and a sound member that asks twice a second seldom does.
   So the price stood at the flood's 120 ms, while sound asks waited for 2 to 10. Writes pay that price too.
2. An ask that has waited until it has little time left is urgent, and a flood always has such asks. They took the place of a sound member's only ask, which then began again, after 100 ms of work.

**Second fix.** The common price follows the lesser of the newest waits of two different members, or the node's own. A member with a longer line pays for that alone.
Urgency takes no place from a member within its share, for one that has its share. That member's own patient ask yields instead.

| Refused of 90, in turn | Before | After |
| --- | --- | --- |
| Two cores | 13, 5, 8 | 0, 0, 0 |
| Two cores, beside a busy loop | 50, 23, 77 | 0, 0, 0 |

**What failed.** I first priced every member by the wait in its own line. In a model of an overload by eight members, their prices then kept some lines short, the common price vanished (0.3 s of 20, against 19),
so that writes would not have given way, and the slowest answer took 488 ms for 304. Now only the member that the common price leaves out has a price of its own, and that model gives 17.6 s against 17.7, and 314 ms against 307.

**Limit.** Two members that flood at once count as an overload, and raise the price for all.

**Test.** `admission.TestAMemberThatRepeatsCostlyAsksGetsNobodyElseRefused`, which fails without either part, `admission.TestAnOverloadIsShedByPriceWhoeverSendsIt`,
`admission.TestOneMembersLongJobsLeaveOthersTheirShareOfThePlaces`, `admission.TestAMembersPatientJobDoesNotKeepItsUrgentOneWaiting`.
