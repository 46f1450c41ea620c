# A schema called itself complete by a census of 0.4.0

**Found by** the check of the second fixes.

**How it showed.** After an upgrade, `/schema` said `x-complete` and lacked the names of over 64 bytes, until the node restarted.

**Cause.** A census of 0.4.0 leaves those out without saying so. Rebuilding the segments did not renew the manifest's census.

**Fix.** While any segment has such a census, the manifest says that there may be more names, so the schema reads them from the records. The outline is built again when the last is rebuilt.

**Cost.** Until then the archive is not ruled out by a property that it lacks. A member that still runs 0.4.0 passes for complete.

**Test.** `manifest.TestACensusOfTheLastReleaseIsNotPublishedAsWhole`.
