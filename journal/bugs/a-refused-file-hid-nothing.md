# An import that was refused for its dates hid nothing

**Found by** the independent tester of the fixes for hidden records (audience-4).

**How it showed.** `import --visibility own` of a file with an ambiguous date left the source's stored records public.

**Cause.** The command hid them only once it had opened the file and chosen its columns.

**Fix.** It hides them before it opens the file.

**Cost.** None.

**Test.** `hiddentest.TestNoRewritePublishesARecordUnasked`, "a file that is refused".
