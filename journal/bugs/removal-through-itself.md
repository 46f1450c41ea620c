# Removing a node through itself exited 1

**Found by** the independent tester of the operator's tools (tools-10).

**How it showed.** The step had settled, and the command advised removing all the healthy members.

**Cause.** It asked the removed node who stored the step, and nobody talks to that any more.

**Fix.** The removed node now [dials each member once](removal-stopped-writes.md), and the refusal names the member's roster. Its `/network` shows those, so the command tallies as usual.
If too few have answered in time, as among members of 3125d45, it names nobody and says to run `steward submit` through another member.

**Cost.** None.

**Test.** `TestANodeIsRemovedThroughItselfWhileAnotherIsOff`.
