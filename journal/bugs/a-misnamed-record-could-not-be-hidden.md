# A stored record with a misnamed visibility could not be hidden

**Found by** the independent tester of the fixes for hidden records (audience-6).

**How it showed.** 0.4.0 had stored and forwarded a record with `tidewater_visibility`. After the upgrade a `PATCH` that hid it was a 400, and the shore refused its hidden version and kept the public one.

**Cause.** The new check of names judged the whole record at every rewrite.

**Fix.** A `PATCH` is judged by the names that it brings. A forwarded record that is hidden is not judged by its names.

**Cost.** None.

**Test.** `api.TestAStoredRecordWithAMisnamedVisibilityCanBeHidden`.

**Not chosen.** Passing a near name beside an exact one that is as strict. That would still refuse to hide the record by an embargo, or for members.
