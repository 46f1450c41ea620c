# Steps that new stewards had dropped stranded nodes

**Found by** the independent tester of the operator's tools (operator-3, operator-11).

**How it showed.** After a takeover, the nodes that restarted first waited for ever for members to confirm their roster. And a node whose witnesses a thief had reset could take no writes after a later restore.

**Cause.** Both took "higher" for "later". A member's longer roster was never forgotten, and a header from a reset that the roster lacked was passed over for good.

**Fix.** Any echo replaces a recorded roster that the node does not have. A header is told only once its reset is settled, so when the members confirm a roster without that reset, the node takes the header up.

**Cost.** None.

**Test.** `witness.TestAMemberThatDropsALongerRosterConfirmsTheNodes` and `TestAPledgeFromAResetThatWasDroppedIsTakenUp`.
