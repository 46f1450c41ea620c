# One hidden record went on hiding a boat's new rows

**Closed since.** [Holding back new rows](../held-back.md) replaced the guess, and with it what was left.

**Found by** the independent tester of the fixes to imports and boats (boats-2).

**How it showed.** When a hidden row aged out of a rolling log with no ids, that night's new rows were hidden, and passed it on in turn.

**Cause.** The fix for a boat's corrections counted the vessel, the observer and the gear among the values that make two rows alike.

**Fix.** A row that differs in its time and in another value must share something that sets the record apart. It does not if one of the source's newest records that are not hidden has all of that too, or if all the new rows do.

**Cost.** A forward reads up to 1,000 of the source's records while hidden ones are leaving. A correction of everything that set a row apart is public. A new row that differs in nothing but its time is still hidden: a correction of the time would send the same bytes.

**Test.** `sourcetest.TestAHiddenRecordThatAgesOutHidesNoNewRows`, and `TestKnownNewRowThatPassesForACorrectedTime` for what is left.

**Not chosen.** Asking for the same time or place, since boats return to their stations. Not passing a hiding on twice, since a second correction would then publish the record.
