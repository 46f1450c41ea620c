# The old copy of a moved node did not exit if it had a mirror

**Found by** the independent tester of the operator's tools (tools-12).

**How it showed.** It stayed `recovering`, and said that the mirror was serving another process.

**Cause.** It waits for its mirror before it meets any member, and the mirror refused it before sending the roster that has the move.

**Fix.** The refusal brings the mirror's roster and history. The copy then finds the moved node, or that a later process has run.

**Cost.** None. A mirror of 0.4.0 sends neither.

**A wrong guess.** The refusal and the move alone seemed proof enough. But a node that restarts in place is refused too, until the mirror notices that its last session has ended.

**Test.** `TestTheOldCopyOfAMovedNodeExitsWhileItsMirrorServesTheNewOne`.
