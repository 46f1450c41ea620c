# A purge left the copies that a followed source had saved

**Found by** the independent tester of the operator's tools (tools-10).

**How it showed.** `purge` said that no file in the node's folder held a deleted record, beside a whole copy of it.

**Cause.** A node saved what a source deleted in its user's home, which the packages make its folder.

**Fix.** It saves them in `saved`. A purge removes those, and any in the folder's `.local/state/tidewater`.

**Cost.** After a purge, those deletes cannot be undone.

**Test.** `hiddentest.TestNothingOfAHiddenOrPurgedRecordIsLeftWhereOthersCanReadIt`.
