# A PUT that named no source published a record of a hidden one

**Found by** the independent tester of the fixes for hidden records (audience-3).

**How it showed.** A program corrected a record of an `own` source with a plain Feature. It was then public.

**Cause.** The record left its source, and so its source's setting. Such a write never read what it replaced.

**Fix.** It is a 409, unless the write says who may see the record. The store asks as it decides the write, and only where the stored record is hidden.

**Cost.** A `PUT` or a bulk reads each hidden record that it replaces, while other writes wait. That was not measured.

**Test.** `hiddentest.TestNoRewritePublishesARecordUnasked`, "no source".

**Not chosen.** Keeping the source's value as the record's own. A `PUT` with no value lifts that, so a retry of the same write would publish the record.
