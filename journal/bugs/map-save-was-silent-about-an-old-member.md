# The map's save missed the writes of a member of 0.3.0

**Found by** the independent tester of the fixes to headers and the map (sheets-5).

**How it showed.** A record of a member of 0.3.0 got another date during a save. The file lacked it, and nothing said so.

**Cause.** That release has no `/changes`, and the save excused it silently.

**Fix.** Such an archive is read until two readings agree. If four do not, the file is partial.

**Cost.** Its matches are fetched at least twice. A record that moves past the reader in each of two readings would still be missed.

**What was dropped.** Only naming the archive, as `export` does: the file still lacked the record.

**Test.** "a save reads again an archive that cannot tell its changes", in `.ci/map`.
