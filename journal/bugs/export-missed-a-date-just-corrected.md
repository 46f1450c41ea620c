# An export missed a record whose date had just been corrected

**Found by** reading, in the check of the first fixes.

**How it showed.** Another member's oldest record became its newest, just before an export took its cursor. The export lacked it, and exited with 0.

**Cause.** The cursor came from the archives, and so was past that write. The first page was planned by an older manifest, which outranked the archive. Later pages began below the record.

**Fix.** The cursor comes from the node's manifests, and is tried at once. An archive that cannot tell its changes since then, as after a purge, gets its present place.

**Cost.** One more request. An archive of which the node has no manifest can be read twice.

**What remains.** The old gap stays for an archive that gets its present place. By reading, so it does for a page that the node hands to a mirror with an older manifest.

**Tests.** `sourcetest.TestAnExportHasARecordWhoseDateWasCorrectedJustBeforeItsCursor` and `TestAnExportBeginsAtOnceAfterAPurge`.
