# A paired node with a full or failed disk kept the lead, or its lease

**Found by** the independent testers of disks and of seeds (disks-7, seeds-16).

**How it showed.** Beside a read-only node, each write at the mirror took 3 s and each delete 13 s. A full node refused all records for good, though its mirror had room.

**Cause.** The register knew nothing of the disk. A machine counted its lease by entries that it held only in memory. Its claim, which it could not sync, also made it deaf to the leader.

**Fix.** After a failed sync a machine takes no entry, makes no claim, asks for no lease beside a sound leader, and forwards writes (`register/fitness.go`).
A node whose disk refuses a write offers the lead, if the mirror has room, a client port and its quorum. For 6 s it stops calling itself sound, so the mirror takes over at the next write.
The node takes the lead back once it has its reserve and 4 MiB more, or a minute after any other failure. It does not step down first, since it would then take no deletes if the mirror failed to win.

**Cost.** The write that finds the disk full gets a 503, and the next waits about 2 s. A full node spends its reserve on following, and is then away: after 64 MiB of writes the witnesses are full too.

**Test.** `register.TestAMachineThatCannotSyncHoldsUpNoWrite`, `TestAFullFirstMachineLeavesTheLeadToTheSecond` and `recipes.TestTheMirrorTakesTheRecordsThatItsNodeCannotStore`.
