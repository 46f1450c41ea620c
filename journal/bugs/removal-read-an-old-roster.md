# `steward remove` chose the hosted mirrors from an old roster

**Found by** the independent tester of the fixes to boats and backups (boats-3).

**How it showed.** With two stewards, it left a hosted mirror admitted, or removed the one that had replaced it.

**Cause.** It looked before it had fetched the roster.

**Fix.** It looks in the roster that each step is signed on.

**Cost.** None.

**Test.** `hiddentest.TestAHostedMirrorIsRemovedWithItsHost`.
