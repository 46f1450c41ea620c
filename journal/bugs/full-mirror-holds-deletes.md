# A record that a full mirror could not store held up every delete

**Found by** the developers, who had listed it as a limit (K25).

**How it showed.** Another program filled the mirror's disk within a second of its last report of room. A bulk that the node had logged then did not fit there. Deletes got a 503 until there was room.

**Cause.** A mirror must apply batches in their order, and the node logged records on the strength of a report, which reserves nothing.

**Fix.** Each ship asks the mirror to hold room back, which it does by growing its reserve, and each reply says how much it has. The store logs a commit with records only if that covers the commit's
exact size and all else that is unshipped. Otherwise the write asks for more, and tries again. A shipped segment draws on the reserve, and a flush or merge that does not fit no longer stops a mirror.
The two fields are new and optional. With a node or mirror of an earlier release, the pair goes by the report as before.

**Cost.** A mirror holds back 1 MiB more. The first larger write in ten minutes waits up to 0.1 s more, and while the mirror writes up to four times its size, or its size and 64 MiB.

**What failed.** Holding back enough for the largest write at all times would take 2 GiB on every mirror. Letting deletes pass the bulk would give the two stores different contents under one number.
The reserve hands its room to the filesystem just before each write, so a program that is still trying to fill the disk at that instant can take some.

**Test.** `mirror.TestRecordsThatMeetASuddenlyFullMirrorHoldUpNoDelete`, `mirror.TestAMirrorGivesBackAHoldThatIsNotNeeded`.
