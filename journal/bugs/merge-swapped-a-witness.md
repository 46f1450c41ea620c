# A merge gave a witness's ID to a stranger, and an old disk then passed its check

**Found by** an independent tester, on real processes (core-1). Acknowledged writes were lost. 0.5.0 has it too.

**How it showed.** Two founders had a newcomer as their second witness. With one founder off, the other took a write that only the newcomer stored, and its disk went back to a snapshot. A merge gave the newcomer's ID to the other side's. The founder started while the true witness was off, and answered `complete` without the write.

**Cause.** Pledges and headers name witnesses by ID. The check passes once all witnesses have answered, even blank ones, so the stranger stood in for the only holder.

**Fix.** The folder notes the last merge under which it was known to be current. If the roster has another, and a pledge or an adopted header names an ID that the fork contested, the check hears every member that was admitted across a fork. The witness that was meant is among them. If such a member has been removed or left out, the ID counts as a removed witness, so the node asks for `vouch` when that one may have been the only holder.

**Options.** Naming witnesses by key changes the protocol. Mapping IDs by a stored numbering fails for a header that the disk lacks, which has none. Hearing every member would stop such a start whenever anyone in a large alliance is off.

**Cost.** One start after a merge, or one with an empty disk, waits for the fork's newcomers if one may be the node's witness. So does the first after an upgrade, in an alliance that has merged a fork. The notes gain an optional field.

**Test.** `sim.TestAStrangerWithAWitnesssIDDoesNotPassAnOldDisk`.
