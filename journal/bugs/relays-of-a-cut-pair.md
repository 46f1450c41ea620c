# Members whose path was cut found no relay, or left a lost one slowly

**Found by** the independent tester of links (links-2, links-6).

**How it showed.** Two sites that were cut apart never used a member that reached both. Two members whose relay was killed took up to 7.6 s to find another, where 5 s is promised.

**Cause.** Both were treated as if the peer were most likely dead. A detour tried one of the three nearest members, which were cut off too. It came only after a straight dial, which takes 4 s to fail.

**Fix.** Once a second dial has had no answer, a detour tries all three, then the last other relay that had a way, then two at random.
After a relayed connection breaks, an unanswered straight dial is given up and the detour comes first. The sites then met 16 s after the cut, and a killed relay was replaced at once.

**Cost.** Each detour to a dead member asks up to six relays, not one.

**Tests.** `cut_test.go` in package `simlink`.
