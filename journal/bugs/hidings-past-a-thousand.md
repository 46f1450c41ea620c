# Only 1,000 hidden records stayed so through a boat's correction

**Found by** the independent tester of the fixes to imports and boats (boats-7).

**How it showed.** A boat mended the time zone of 1,500 rows that the shore hid one by one, and 500 were public.

**Cause.** A request named only the first 1,000 of the hidden records that the boat had deleted.

**Fix.** A full list stands for all of the source's hidden records. The shore finds candidates by their rarer values.

**Cost.** Each such request reads all those records. A new row that is like one which the boat has kept is then hidden too, and listed.

**Test.** `sourcetest.TestACorrectionOfManyHiddenRecordsPublishesNone`.

**Not chosen.** Sending every id with each request, which a poor line might never carry.
