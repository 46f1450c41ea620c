# Two inits at once spoiled their folder

**Found by** the independent tester of the fixes to purges and cursors (merges-3).

**How it showed.** 70 of 400 such folders lacked a file or had the card of another key, and a further `init` was refused.

**Cause.** Since [an init can be repeated](init-could-not-be-repeated.md), both runs made and removed the same draft. The exclusive creation of the key had been their lock.

**Fix.** `fillOnce` locks the folder, and looks at it again under the lock. The later `init` says that the settings exist.

**Cost.** A run waits for the other, for up to 30 s. A file system that cannot lock a folder gives no such protection.

**Test.** `TestNoOtherCommandHasATurnWhileAFolderIsFilled`.
