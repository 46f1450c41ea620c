# A padded reply held memory that other members' replies needed

**Found by** the independent tester of faulty members, by reading.

**How it showed.** A reply with 900 KiB in an unknown field was taken, and charged to its search until that ended.

**Cause.** Unknown fields may be skipped, and only the whole reply was bounded, at 8 MiB.

**Fix.** A reply that is over 4 KiB, and 256 bytes a hit, larger than its ids and records is a bad reply. It is dropped at once, and its sender is missing.
The same tester's probe that names a page 18 times needed nothing: a page has at most 64 KiB, and a keeper stops at 1 MiB.

**Cost.** A later release can add only so much to a reply unasked. A member with large records can still make a page large.

**Test.** `planner.TestABuggyMembersRecordsNeverReachAPage`.
