# The map's save failed when an archive with no match was purged

**Found by** the independent tester of the fixes to headers and the map (sheets-4).

**How it showed.** The save ended with "Not saved. a0002 was purged".

**Cause.** [The save reads the changes](map-saved-pages-of-many-moments.md), and took every 410 as a failure.

**Fix.** As in `export`, it goes on from `resume_cursor` if it has no record of those archives, and a complete search finds none.

**Test.** "a purge fails a save only if that archive has a match", in `.ci/map`.
