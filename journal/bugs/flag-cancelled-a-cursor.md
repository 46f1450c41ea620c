# `"truncated": false` cancels a cursor

**Closed since.** `sourcetest.TestAPageIsToldByTheWordsOfItsMembers` has this page, and the script is gone.

**Found by** the independent tester of the last repairs (repairs-3).

**How it showed.** One page with `resume_from` imported with exit code 0.

**Cause.** Any false member of `nextNames` counts as the end, though some speak only of their own page.

**Not tried.** Letting only the names with next or more do so.

**Test.** `bugs/run repairs-3`.
