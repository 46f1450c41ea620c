# A boat's copy brought back a record that the shore had deleted

**Found by** the independent tester of imports and sources (rows-11).

**How it showed.** A boat loaded an export of the shore, which then deleted a record. The next forward added it again, and exited with 0.

**Cause.** Nothing told a copy from a record that was made on board.

**Fix.** An import notes in the state folder the rows that are as another archive served them. A forward asks that archive for those ids, and lists each that it lacks as not taken. `--from start` still sends them.

**Cost.** 8 bytes for each copied record, and a sync of the note for each batch that has new ones. A forward reads the note for each request, and makes one more if that has copies. It exits with 1 until the boat deletes its copy too.

**What remains.** A copy that another user or machine imported, or that came as a table or by a bulk, has no note. A mark in the record would cover the first, but an imported export would no longer equal its original.

**Test.** `sourcetest.TestABoatsCopyBringsBackNothingThatTheShoreHasDeleted`, and `TestKnownCopyThatIsForwardedWithoutItsNote` for what remains.
