# An export of a mirror's folder had no licence

**Found by** the independent tester of the fixes for pairs (recipes-5).

**How it showed.** Its receipt lacked the licence and the credit.

**Cause.** The command looked only in the settings, and a mirror's have neither.

**Fix.** It reads the mirror's file `about`.

**Cost.** None. If that file is absent or damaged, the receipt still lacks them.

**Test.** `recipes.TestAnExportOfAMirrorsFolderHasTheCredit`.
