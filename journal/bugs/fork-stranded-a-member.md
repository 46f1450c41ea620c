# A member on one side of a fork never learnt of the other

**Found by** seed 1024304 of the simulation's `TestForks`.

**How it showed.** Each side of a fork removed one of the two other members that a node knew. Eleven newcomers had the merged roster and dialled it, but it refused them for good, and they waited for it.

**Cause.** A dialler that is refused sends the steps that the other lacks. It went by the roster's number, and so left out the first steps of the side that the other had never seen.

**Fix.** The refusal already names the roster's version. The dialler finds that side among its own steps, and sends all the others. No message changed, and it costs nothing.

**What remained.** A dialler that has not merged the two sides cannot tell where they part. It could send every step, but the receiver hangs up at one that it knows, or any stranger could keep it busy.
We tried that, with a receiver that skips known steps. It merged a side of one step with a dialler's of two, but not one of two or three, since a refuser that is not behind reads nothing. And a stranger could then repeat steps. We took it out.
It was cured by [having both ends send](removed-across-a-fork.md).

We first advised `steward submit` with both sides. The independent tester of stewards showed that a node refuses that as a fork: the simulation had handed the steps to gossip, past that check.
A roster file with both sides, and a restart, ends the fork.

**Test.** The story `roster-fork-strands-a-member` and `peer.TestAMemberOnTheShortSideOfAForkLearnsOfANewcomerThatDialsIt`.
