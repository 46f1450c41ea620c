# `node init` took the folder of a mirror or a shelf

**Found by** the independent tester of the latest fixes.

**How it showed.** `node init` in a mirror's folder succeeded, and replaced its card.

**Cause.** `mirror init` and `shelf init` each had a check of their own. `node init` and `join` had none, and `mirror init` missed a shelf.

**Fix.** One check, where a draft's files are moved in, refuses a folder that has another kind of machine's settings.

**Test.** `TestAnInitThatWasCutShortCanBeRunAgain`.
