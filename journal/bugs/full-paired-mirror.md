# A paired node took records that its mirror had no room for

**Found by** the independent tester of pairs (pairs-8).

**How it showed.** The records used up the mirror's reserve. It then stored no delete, and could not stand in for its node.

**Cause.** Only the path of an unpaired write looked at the mirror's room.

**Fix.** A paired node compares each write with the room that a connected mirror last reported, less what it has proposed since.

**Cost.** None. The report is up to a second old, so a disk that another program fills is noticed that late.

**Test.** `mirror.TestAPairedNodeTakesNoMoreRecordsThanItsMirrorHasRoomFor`.
