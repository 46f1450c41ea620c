# A wrong file with fewer columns overwrote a source

**Found by** the independent tester of imports and sources (rows-8).

**How it showed.** A plain import of a list of stations replaced 15 of 20 records of a log, with no copy.

**Cause.** The strict test of columns was used only by a sync, and the loose one looked at no values.

**Fix.** A file that lacks a record may drop no column. One that lacks none must also keep the times of half of the first 200 records that it shares.

**Cost.** Dropping a column while most times change needs `--append --replace`.

**Test.** `sourcetest.TestANarrowerTableOverwritesNothing`.
