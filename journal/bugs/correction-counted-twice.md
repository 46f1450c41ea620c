# A mended typo counted as two differences

**Found by** the independent tester of the fixes to imports and boats (boats-5).

**How it showed.** Under `forward --follow`, a boat mended one letter of a row that the shore hides, and the new record was public.

**Cause.** The description that an import joins from two columns counted as a value of its own. So did a list that it splits from a column.

**Fix.** Neither counts.

**Cost.** None known.

**Test.** `sourcetest.TestACorrectionCountsOnceWhereverAnImportRepeatsIt`.
