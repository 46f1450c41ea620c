# An undo that was cut short lost a source's setting

**Found by** the independent tester of the latest fixes (recent-2).

**How it showed.** `--sync --replace` took all the records of a hidden source. The undo was interrupted and run again. The source's next new row was public.

**Cause.** The setting was restored after [all of a batch's moves](undo-overwrote-a-hiding.md), and only if the source had no record. The second run found those that the first had moved.

**Fix.** The setting is restored right after the first move, and whenever the source has only records that the saved copy names.

**Cost.** Repeating such an undo after the source was published hides it again.

**Limit.** After a cut between the first move and the setting, the source has none until the undo is run again.

**Test.** `sourcetest.TestAnUndoThatIsCutShortLosesNoSetting`.
