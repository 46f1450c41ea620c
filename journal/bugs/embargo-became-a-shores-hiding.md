# A returning record's embargo becomes a hiding on shore (open)

**Found by** the independent tester of the fixes to undos and forwards (logs-6).

**How it showed.** A forwarded record that was deleted under an embargo and came back stayed hidden after its end.

**Cause.** The store keeps who could see a deleted record, and not why.

**Left to try.** Store the shore's own values at a forwarded delete. [The fix that caused it](returning-row-was-public.md) stays, since it closed a leak.

**Test.** `sourcetest.TestKnownEmbargoThatBecomesAShoresHiding`.
