# Records and addenda used up the room that was kept for deletes

**Found by** the independent tester of storage (storage-3, storage-7), and the independent tester of membership (members-4).

**How it showed.** After a few bulks, or 800 writes to other archives, a full node took 63 deletes or none, and could not start again.

**Cause.** The reserve was granted by a file's name. The log holds records as well as deletes, and the witness's log grows by 1 MiB. What a replaced file freed went to the filesystem.

**Fix.** A frame with records is appended without the reserve, and the deletes that shared its commit are tried again alone. A full witness writes its log afresh in place of growing it.
After each rename or removal the reserve takes back what it lacks.

**Cost.** A full witness rewrites its log about every 60 writes. A program that takes room in the moment between a rename and the refill still gets it.

**Test.** `datadir.TestNewRecordsNeverDrawOnTheReserve`, `datadir.TestAStateFileGivesBackTheRoomThatItBorrows`, `store.TestADeleteOutlivesTheRecordsThatShareItsCommit`, `witness.TestAFullWitnessWritesItsLogAfresh`.
