# Measurements were refused as wishes to hide, and three wishes were dropped

**Found by** the independent tester of the fixes for hidden records (audience-5 and audience-8).

**How it showed.** A column `midwater_visibility` made every row bad. A column `tidewater:own_visibility`, a name that a `PATCH` had twice, and `"tidewater": {"visibility": "own"}` were taken, and hid nothing.

**Cause.** Two slips in "tidewater" reach many words that end in "water". The importer dropped a record's own marks unread. A patch was checked only once it had been merged, and only exact names were sought inside members.

**Fix.** A visibility whose name has neither the whole word nor a colon counts only if its value speaks of readers. One rule judges names at every depth, and in a patch itself. A row that loses its marks keeps the strictest of them.

**Cost.** A name such as `tidwater_visibility` with a value such as `yes` is taken as an ordinary property. Each object or list in a new record is searched for five strings, which was not measured.

**Test.** `hiddentest.TestNoRewritePublishesARecordUnasked`, "measurements" and "marks and members".
