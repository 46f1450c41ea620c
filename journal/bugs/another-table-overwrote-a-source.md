# Another table overwrote a source, and a column of nulls passed for one

**Found by** the independent testers of tables (tables-4) and of the connectors (feeds-24).

**How it showed.** A sync of 60 invoices replaced all 50 records of a log, with no copy. A source whose names were all set to NULL stopped for good.

**Cause.** Layouts were compared only if the file lacked a record, and only deletes were saved. A null counted as no column.

**Fix.** Any import but a part is compared with the records that it would replace. A sync sends its rows with `keep`, saves the records that the node names, and then replaces them. A null counts as a column.

**Cost.** Renaming a column needs `--replace` once. A sync sends each edited row twice, and reads its record. A followed source may save a copy at every read, so it keeps only its newest.

**Not chosen.** The strict test for files that delete nothing: it would keep a private column published after its owner had dropped it.

**Test.** `sourcetest.TestAnotherTableReplacesNothingAndEditsAreSaved` and `TestAColumnOfNullsIsStillThere`.
