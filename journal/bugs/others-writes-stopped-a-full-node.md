# Another member's writes ended the searches and deletes of a full or failing node

**Found by** the independent tester of disks (disks-5, disks-6).

**How it showed.** A member whose mirror was down took 3 MB. A full witness lost its whole reserve, refused deletes, and went missing from every search, also after a restart. With a read-only disk, one record did it.

**Cause.** The log of other members' writes was saved as one with the node's own state. Its failure closed the gate for deletes, and ended the step before the node's lease was renewed. A rewrite of the log could borrow the whole reserve, and a failed one kept its draft.

**Fix.** That log now fails by itself: the node then confirms no other member's write, and goes on with all else. A doubt about a ward stays in the state file until the log has what ended it.
Leases are renewed whatever was saved. Beyond 128 KiB of held entries, a witness takes only those that fit the free disk twice, and borrows nothing.

**Cost.** A witness that cannot store goes on beating, so its wards do not replace it. It counts as away for their writes until it is repaired.

**Test.** `witness.TestAWitnessThatCanStoreNothingKeepsItsOwnLease`, `TestALogOfOthersWritesThatFailsCostsOnlyThose` and `TestADoubtStaysOnTheDiskUntilTheLogHasWhatEndedIt`.
