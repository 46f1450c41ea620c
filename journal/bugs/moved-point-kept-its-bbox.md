# A point that was moved in an export kept its `bbox`

**Found by** the independent tester of the map and of files (desk-11).

**How it showed.** After the import, the record was served with the box of its old position.

**Cause.** An exported record is taken as it is, with the box that the node supplied.

**Fix.** A point drops a box that is another point's.

**Cost.** An edited line or polygon keeps its box, which cannot be told from one that its publisher wrote.

**Test.** `sourcetest.TestAPointThatIsMovedInAnExportLeavesItsBox`.

**Expected to fail.** `sourcetest.TestKnownLineThatKeepsItsBoxThoughItIsMovedInAnExport`.
