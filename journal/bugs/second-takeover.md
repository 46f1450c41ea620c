# A second takeover left a mirrored node unable to start

**Found by** the independent tester of the operator's tools (ttools-3).

**How it showed.** New stewards took over twice from one trusted roster. A node with a mirror then asked for ever for the roster that it had.

**Cause.** The mirror held the first takeover, and the node took any takeover that it lacked for a later one.

**Fix.** Where each has a takeover that the other lacks, the rule for another charter holds: the node's stands, unless the mirror has the later copy of the data.

**Cost.** None.

**Test.** `TestAMirroredNodeStartsAfterASecondTakeover`.
