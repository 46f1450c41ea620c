# A returning record's embargo becomes a hiding on shore

**Closed since.** [Holding back new rows](../held-back.md) cured it, and the test is now `sourcetest.TestABoatsEmbargoDoesNotBecomeAShoresHiding`.

**Found by** the independent tester of the fixes to undos and forwards (logs-6).

**How it showed.** A forwarded record that was deleted under an embargo and came back stayed hidden after its end.

**Cause.** The store keeps who could see a deleted record, and not why.

**Tried.** Hiding a returning row only if it is more public than its deleted record cured this, and published a record that the shore had hidden under the embargo.

**Why it stays.** With or without the shore's own value, all that is left of the deleted record is its id and that only the archive could see it. The two need opposite results, so a cure needs a new stored format: the shore's own values at each delete. [The fix that caused it](returning-row-was-public.md) stays, since it closed a leak.

**Test.** `sourcetest.TestKnownEmbargoThatBecomesAShoresHiding`. `TestAShoresHidingOutlastsTheEmbargoThatItsRowReturnedUnder` has the other history.
