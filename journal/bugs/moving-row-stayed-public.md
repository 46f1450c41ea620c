# A row that hid itself left its record public, if all rows had moved

**Found by** the independent tester of the last repairs (repairs-1).

**How it showed.** A table had the latest fix of each tagged animal. Its sync was refused, and the record of a row marked `own` stayed public.

**Cause.** `obeyOwnRows` took a file for another table if its rows had under half of their records' values, and dropped their wishes in silence.

**Fix.** Each wish that is not obeyed is refused by its record's id. A row also counts as its record's if they share a text, such as a name, that none of the other compared records has.

**Cost.** Those records are read once more. The status of a followed source names the first 100, and counts the rest.

**Test.** `sourcetest.TestAWishInARefusedFileIsObeyedOrRefusedByName`.
