# For a day after a restore, a shelf could not finish retiring

**Found by** the independent tester of the remedies (remedies-6).

**How it showed.** The shelf stayed `retiring`, with no segment and 27 files.

**Cause.** Shelves keep replaced files for that day, in case the restore was a mistake. Nothing moved those.

**Fix.** Other shelves copy them, as many times as a segment is kept. The retiring shelf then drops its own.

**Cost.** The copies. A damaged file is not copied, and holds its shelf until the day is over.

**Test.** `shelver.TestAShelfThatKeepsEarlierFilesRetiresOnceOthersHaveThem`.
