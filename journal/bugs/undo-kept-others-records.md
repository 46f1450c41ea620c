# The undo of `--sync --replace` kept the records of other sources

**Found by** the independent tester of the map and of files (desk-9).

**How it showed.** The restored records belonged to the source that had overwritten them, and `delete --source` of that one took them.

**Cause.** An import gave every saved record its own source.

**Fix.** The copy names the owner of each record that was not the sync's. The undo restores it as before, and then moves it there. A first version left an emptied owner without its setting, so that its next new row was public. It now gets that back too.

**Cost.** Such a record is written twice, and an undo that was interrupted must be run again. What hid it becomes its own value. An equal record that `--replace` only adopted is not saved, and stays.

**Test.** `sourcetest.TestTheUndoOfASync`.
