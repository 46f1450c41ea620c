# A mirror with an old folder shows its own archive at version 0

**Found by** the [check of fail-over and shelves](../check-of-fail-over-and-shelves.md). **Open.**

**How it showed.** Just after a start from an old copy of its whole folder, a mirror's `/network` gave its own archive the `manifest_version` 0. It was seen twice, and at no other restart. No answer was wrong.

**Cause,** not confirmed. A node's own version has a floor from the clock. A mirror sees its archive as any planner does, and its `versions` went back with the folder.

**Test.** None yet.
