# A time column of which half was unreadable was passed over

**Found by** the independent tester of the map and of files (a lead).

**How it showed.** With `23:30` and `24:30` under `Time`, the rows became whole days, and the import exited with 0.

**Cause.** The column was read if most cells were times, and refused if most were other numbers. At one half, neither held.

**Fix.** It is refused if the two kinds together are most of it.

**Cost.** None.

**Test.** `importer.TestATimeColumnOfWhichHalfIsUnreadIsRefused`.
