# A hidden row with no id was published by an edit

**Found by** the independent testers of seeds (seeds-2) and of suspects (suspects-2).

**How it showed.** After a typo was mended or a column added, a sync deleted the hidden record and added its row as public.

**Cause.** A derived id changes with its row, and a record's own visibility is kept under its id.

**Fix.** `plan.exposure` refuses an import that lacks such a record, and has a new row that may be it and says nothing of who may see it. That covers ids that a spreadsheet has respelled too.

**Cost.** A followed table with no ids stops if it loses a hidden row and gains another in one read, until its operator acts. A row that leaves in one read and returns in a later one is a new record.

**Test.** `hiddentest.TestAWishToHideIsObeyedOrRefused`.

**Not chosen.** Giving all new rows the strictest value would hide a whole table at its next new column.
