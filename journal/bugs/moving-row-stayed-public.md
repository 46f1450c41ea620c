# A row that hid itself left its record public, if all rows had moved (open)

**Found by** the independent tester of the last repairs (repairs-1).

**How it showed.** A table had the latest fix of each tagged animal. Its sync was refused, and the record of a row marked `own` stayed public.

**Cause.** `obeyOwnRows` takes a file for another table if its rows have under half of their records' values.

**Not tried.** Knowing a row by a value that only its record has, and listing each hiding that is not obeyed.

**Test.** `bugs/run repairs-1`.
