# A sync with other ids published a hidden row

**Found by** the independent tester of the fixes for hidden records (audience-1).

**How it showed.** A record was hidden by `PATCH`. A sync of its file with another `--id` or `--id-prefix` added the row as public.

**Cause.** Rows were compared with hidden records by their values only if an id was derived.

**Fix.** A new row also counts as the hidden record if it has all its values, or all but one and the end of its id. `--append` does not compare a file that has ids with its source, and can still publish a copy.

**Cost.** The command keeps hashes of the values of each hidden record that the file lacks.

**Test.** `hiddentest.TestNoRewritePublishesARecordUnasked`, "other ids".

**Not chosen.** All values but one, whatever the id. Neighbouring rows often differ in one value, so ordinary syncs would be refused.
