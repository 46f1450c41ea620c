# The map's save missed the writes between its pages

**Found by** the independent tester of the map and of files (desk-1).

**How it showed.** A file that said `complete` lacked a record, had one twice, and had a deleted and a hidden one.

**Cause.** It only paged. `export` had been cured of that alone.

**Fix.** A save of several pages takes a cursor of `/changes` first, and applies those last.

**Cost.** The first page is fetched twice, and changed records may be out of order. A purge, a loss or a removal meanwhile can fail the save.

**Test.** "a save of several pages has the writes that were made between them", in `.ci/map`.
