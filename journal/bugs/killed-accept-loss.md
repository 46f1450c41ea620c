# A killed `accept-loss` gave records up in silence

**Found by** the independent tester of the operator's tools (operator-14).

**How it showed.** The node was ready and in step with its mirror, and a `complete` count was 9,808 or 10,000, by which machine was asked. The damaged files were removed.

**Cause.** The command changed the store first, and only then the history and the request to the node.

**Fix.** It now writes those two before it saves the new catalogue. A marker makes the next start set aside, and not remove, the files that the command had not got to.
Damage that is mended with no loss no longer voids the earlier tokens.

**Cost.** A command that is killed just before the catalogue leaves a node that its mirror no longer repairs, until the command is run again.

**Test.** `salvage.TestAcceptLossMayBeCutShortAtAnyStep`, and on real processes `TestAKilledAcceptLossNeverLetsNodeAndMirrorAnswerDifferently`.
