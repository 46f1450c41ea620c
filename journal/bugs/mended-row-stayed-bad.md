# A mended row was still counted as bad

**Found by** the independent tester of chains of clients (chains-18).

**How it showed.** With `changed_column`, a source named a bad row for up to a day after it was loaded.

**Cause.** Only a full read renewed the list.

**Fix.** Loading a row that was bad leads to a full read.

**Cost.** That read.

**Test.** `check_guards` in `.ci/sources.py`.
