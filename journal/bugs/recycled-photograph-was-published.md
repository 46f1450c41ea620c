# A photograph in the bin of Windows was published again

**Found by** an independent tester who followed the manual (user-10).

**How it showed.** A sync of a drive deleted the record, and added the picture as `$RECYCLE.BIN/S-1-5-21-1001/$R4KX2TQ.jpg`.

**Cause.** Only names that begin with a dot were passed over.

**Fix.** So are the folders in which Windows and common file servers keep deleted files, snapshots and previews.

**Cost.** It is a list of names, and a server with another is missed. Such a folder is still read if it is the one that is named.

**Test.** `photo.TestBinsAndSnapshotsArePassedOver`.
