# `steward remove` did not say that the guests take no writes

**Found by** the independent tester of the fixes to hosted mirrors.

**How it showed.** The guests of a removed host got 503 until they dropped their mirrors, and the command no longer said so.

**Cause.** The words were lost in the fix of [a removal through the host](removal-through-the-host.md).

**Fix.** They are back. The writes still stop, as a [cost of that removal](removed-host-kept-searching.md).

**Test.** `hiddentest.TestARemovalSaysThatItsGuestsTakeNoWrites`.
