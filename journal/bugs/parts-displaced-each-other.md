# Parts and files displaced each other's rows

**Found by** the independent tester of tables (tables-1, 2 and 3).

**How it showed.** Two appended parts that both numbered their rows from 1 left 20 of 40 records. So did two parts with equal rows and no ids. Rows that moved between two synced files were deleted. All exited with 0.

**Cause.** A row counted as saved if any equal record existed, and could replace any record of its source. The node never heard of `--append`.

**Fix.** `/import` takes `keep`, under which the node names the records that rows would replace. A part lists those as conflicts. An equal record of another source is a conflict too, and `--bulk --sync` gives such a file a second turn.
Derived ids cannot change, so a part whose rows without ids are stored already is refused, unless a note in the state folder shows that it is the same part.

**Cost.** A correction under `--append` needs `--replace`. A copy of a file under another name exits with 1.

**Not chosen.** The content's hash alone: the two parts of the find have the same bytes. A mark of the part in each record: every reader and export would see it.

**What remains.** With no state folder, a part whose rows are all stored passes for a repeat. The first notes [knew too little](notes-of-parts-knew-no-rows.md).

**Test.** `sourcetest.TestAPartReplacesNoOtherPartsRecords`, `TestAPartIsNotSwallowedByEqualRowsOfAnother` and `TestRowsThatMoveToAnotherFileKeepARecord`.
