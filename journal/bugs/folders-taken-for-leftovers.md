# `purge` and `restore` took the operator's folders for their own

**Found by** the tester of the fixes to storage. No release had it.

**How it showed.** `purge` failed beside `datasets`, and said to remove it. It said the same of the live data, where `data` was a link to `data-disk`.
`restore --from HOME/data-restored` removed that backup, and said that nothing was changed.

**Cause.** The [fix for a killed restore](killed-restore.md) chose names that a person would choose too, and matched them loosely.

**Fix.** The copies are `data-restoring-part.tmp` and `data-restoring-whole.tmp`. Only those and the numbered ones of earlier releases are removed, and `restore` refuses if the backup or the data is in one.
`purge` names only those and `data-until-*`, and never the folder that `data` leads to.

**Cost.** None.

**Test.** `TestRestoreAndPurgeLeaveTheOperatorsFoldersAlone`.
