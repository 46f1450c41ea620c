# Shelves refused a restored node as deposed

**Found by** the independent tester of shelves (shelves-13).

**How it showed.** After 60 quick restarts and a restore, both running shelves were `lost`, and nothing moved to them.

**Cause.** Quick starts take the epoch ahead of the clock. The shelves remembered it, and the restored node took its own from the clock.

**Fix.** A refusal carries the shelf's epoch. The node logs an entry, which only the true leader can have acknowledged, and then goes above it.

**Cost.** One entry after each such start. A shelf of 0.4.0 does not say its epoch.

**Test.** `shelver.TestShelvesObeyARestoredHeadWithALowerEpoch`.
