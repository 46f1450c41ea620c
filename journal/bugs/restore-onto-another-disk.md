# `restore` could not fill a `data` that was on another disk

**Found by** the tester of the fixes to storage.

**How it showed.** Where `data` was a link, the restored records ended up on the disk of the node's folder, which may be far too small. Where it was a mount point, the command copied the whole backup and then failed.

**Cause.** It made its copy beside `data`, and renamed both.

**Fix.** For a link or a mount point it makes the copy inside, and moves the files. The store leaves first and arrives last, so data that has a store is whole. Once the copy is complete, whatever next claims the folder finishes the work.
A mount point is told by trying to rename a folder out of it, which also finds one of the same filesystem.

**Cost.** None.

**Test.** `TestRestoreMayBeKilledAtAnyStep`. Its mount point is a stand-in that refuses renames as the kernel does; a real one was not tried.
