# The check of one register

A tester who wrote none of the code tried the protocols that came after 2d1872bf on real processes: [the register](register.md) for every archive, [hidden records](hidden.md), hosted mirrors, searches that are handed over, sketches, the new tiers and [changes](changes.md).

| Bug | State |
| --- | --- |
| After a take-over, searches ruled an archive out for words of records that had gone to shelves as their embargo ended | [Fixed](bugs/shelved-before-its-lapse-was-covered.md), once the simulation found it too. With the mirror paused meanwhile, 418 of 418 searches missed their record before the fix, and 0 of 411 after |
| After a change of the write token, `forward` and `watch` skipped hidden records for good, and `forward` deleted on shore one that was only hidden | [Fixed](changes.md), and tried again |
| A delete removed a record that was written or imported again after its listing, across a change of the lead or a restart | [Fixed](bugs/delete-missed-the-other-machines-rewrite.md) |
| `export` with a wrong token leaves out hidden records, and exits with 0 | [Open](../docs/known-issues.md) |
