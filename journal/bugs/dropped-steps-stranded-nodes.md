# Steps that new stewards had dropped stranded nodes

**Found by** the independent tester of the operator's tools (operator-3, -9, -11).

**How it showed.** After a takeover, the nodes that restarted first waited for ever for members to confirm their roster. And a node whose witnesses a thief had reset could take no writes after a later restore.
And a node that held a change of stewards passed over the other side's file without a word.

**Cause.** Both took "higher" for "later". A member's longer roster was never forgotten, and a header from a reset that the roster lacked was passed over for good.

**Fix.** Any echo replaces a recorded roster that the node does not have. A header is told only once its reset is settled, so when the members confirm a roster without that reset, the node takes the header up.
The operator's file wins a fork unless a retired key has signed its steps. For that case the manual now says to delete the stored roster.

**Cost.** None.

**Test.** `witness.TestAMemberThatDropsALongerRosterConfirmsTheNodes`, `TestAPledgeFromAResetThatWasDroppedIsTakenUp` and `roster.TestAnOperatorMayGiveUpAChangeOfStewardsForTheOtherSideOfAFork`.

**A lead that is no bug.** A newcomer whose admission `steward submit` has dropped stays out, and its file is not merged. That is what the steward was told. On real processes the two merged as soon as the steward had run the command again.
