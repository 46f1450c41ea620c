# No alert noticed lost shelves

**Found by** the independent tester of backups and remedies (vaults-10).

**How it showed.** Both shelves lost their disks, and counts were refused, but no metric that the packaged rules read had changed.

**Cause.** No rule read the metrics of shelves.

**Fix.** Two rules cover segments with no copy, and shelves that are down or segments with too few.

**Cost.** None.

**Test.** `.ci/alerts_test.yml`, which `.ci/metrics` runs.
