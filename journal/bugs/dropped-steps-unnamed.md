# A steward was told of only one of the steps that were dropped

**Found by** the independent tester of the operator's tools (hosts-3).

**How it showed.** Two removals were signed offline while another steward signed a step. `submit` dropped both and spoke of the last, so one member stayed.

**Cause.** The message was written for one unsent step.

**Fix.** It names each step, by action and archive.

**Cost.** None.

**Rejected.** Signing them again unasked: the other steward's steps may have given a name to another key.

**Test.** `steward.TestEveryStepThatIsDroppedIsNamed`.
