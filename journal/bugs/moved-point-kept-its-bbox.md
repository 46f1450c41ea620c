# A point that was moved in an export kept its `bbox`

**Found by** the independent tester of the map and of files (desk-11).

**How it showed.** After the import, the record was served with the box of its old position.

**Cause.** An exported record is taken as it is, with the box that the node supplied.

**Fix.** A point drops a box that is another point's. Any other exported record drops a box that does not hold it, if the stored record's box is exactly its geometry's, as the node supplies it.

**Cost.** One more request for a batch that has such a row.

**What remains.** A line or polygon keeps a box that still holds it, that its publisher wrote, or whose record the archive lacks. The file is then the same as the export of a record that was published with that box, which must come back exactly. Only a new mark in every export could tell them apart.

**Test.** `sourcetest.TestAPointThatIsMovedInAnExportLeavesItsBox` and `TestALineThatIsMovedInAnExportLeavesItsBox`.

**Expected to fail.** `sourcetest.TestKnownLineThatKeepsItsBoxThoughItIsMovedInAnExport`.
