# A boat's source lost its setting when the shore emptied it

**Found by** the independent tester of the fixes to imports and boats (boats-6).

**How it showed.** The shore hid a boat's source, and then moved or deleted its records. The boat's next record was public.

**Cause.** The setting was noted apart from the records only before the boat's own deletes.

**Fix.** It is noted after each request that sets or lifts it, and before each forward, which covers one that 0.4.0 stored.

**Cost.** About three searches for each such request, on a shore that has hidden records.

**Test.** `sourcetest.TestABoatsSourceKeepsItsSettingWhenTheShoreEmptiesIt`.
