# An upgrade revived a removal that the alliance had given up

**Found by** the independent tester of witnesses (witnesses-1). No release had it: [an earlier fix](old-disks-that-nobody-could-check.md) caused it.

**How it showed.** Under 0.4.0 all operators gave up a removal. The first node to be upgraded merged it back in, and the member was removed everywhere. If the removal had followed a change of stewards, the node did not start.

**Cause.** A node rewrites `roster-held` only while its roster admits or removes someone, so 0.4.0 could leave the dropped steps there for good. The earlier fix began to enforce that file.

**Fix.** The file now begins with the line `Format 2`, and only such a file is enforced. One of 0.4.0 still shows which admissions were dropped. 0.4.0 skips the line.

**Cost.** A removal can still be dropped at the start that upgrades a node, if its `roster` is deleted then, as under 0.4.0.

**Considered, and left out.** Rewriting the file whenever the roster differs. A node whose `roster` was deleted would forget admissions that new stewards may yet drop.

**Test.** `roster.TestAnUpgradeRevivesNoRemovalThatWasGivenUp`.
