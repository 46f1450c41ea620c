# Removing a node through itself blamed every other member

**Found by** the independent tester of the operator's tools (tools-10).

**How it showed.** The step had settled, and the command advised removing all the healthy members.

**Cause.** It asked the removed node who stored the step, and nobody talks to that any more.

**Fix.** It stops at once, and says to run `steward submit` through another member. It still exits 1, since it cannot tell whether the step has settled.

**Cost.** None.

**Test.** `TestRemovingANodeThroughItselfBlamesNoOther`.
