# A fast clock ended an embargo up to 0.4 s early

**Found by** the independent tester of larger alliances (crowd-4).

**How it showed.** With the owner's clock 8 s fast, a reader with no token got a record 0.32 s before its time.

**Cause.** `Today` added the slack of a beat's date to the time that other clocks had reached.

**Fix.** It adds none.

**Cost.** A date is as old as its way was long, so an embargo ends that much later, and up to 0.3 s more for the next look.

**Test.** `gossip.TestAFastClockIsConfirmedNoFurtherThanTheTrueTime`.
