# `purge` kept the name of a hidden source

**Found by** the independent tester of upgrades, with real processes (upgrade-11).

**How it showed.** The hidden source `statement-of-jane-roe` was deleted and purged. Its name stayed in the catalogue, and went into each later backup.

**Cause.** A source's guard and setting outlast its records, and were filed under its name.

**Fix.** A purge files the notes of each source that has no record left under a hash of its name. Its next note puts them back. Hashing every name was rejected: a machine of 0.6.0 would then lose the guards of live sources.

**Cost.** One search for each such source as a purge begins. Release 0.6.0 does not find the guard of a source that was emptied and purged, though it still holds back the ids that were hidden. A guessed name can be checked against its hash.

**Test.** `sourcetest.TestAPurgeErasesTheNameOfAHiddenSourceAndKeepsItsGuard`.
