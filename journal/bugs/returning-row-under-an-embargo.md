# A boat's embargo ended a shore's hiding

**Found by** the independent tester of the fixes to undos and forwards (logs-1).

**How it showed.** A row that the shore hid went and came back under the boat's embargo. It was public once the boat lifted that.

**Cause.** The sender's value counted as hiding it enough.

**Fix.** Only a value of the record's own counts.

**Cost.** More records [stay hidden on shore](embargo-became-a-shores-hiding.md).

**Test.** `sourcetest.TestAShoresHidingOutlastsTheEmbargoThatItsRowReturnedUnder`.
