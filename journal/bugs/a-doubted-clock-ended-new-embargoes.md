# A lone node's doubted clock ended new embargoes

**Found by** the independent tester of the fixes to disks and clocks (wardens-2). [An earlier fix](a-lone-slow-clock-hid-records.md) caused it.

**How it showed.** A lone node started with a fast clock, which was then set right. Visitors saw the place and the property names of an embargoed record that was written afterwards, and could test for its words.

**Cause.** The archive's clock stayed ahead, so the record was summarised as public. Only the answerer refused.

**Fix.** A write of a hidden record takes the archive's clock back. The node remembers the time that it doubts, and until then answers only its own readers. Meanwhile its summary rules nothing out, so a refusal tells of no word.

**Cost.** Until the restart, visitors' searches that the archive could not match are refused too.

**Considered, and left out.** Refusing the write, which is sound work. Taking the clock back at once: a slow clock that soon passes would then hide records from followers.

**What remains.** Extents and names still tell of a record that the fast clock had published, as of any that was just hidden.

**Test.** `core.TestANewEmbargoHoldsAtALoneNodeWhoseFastClockWasSetRight`.
