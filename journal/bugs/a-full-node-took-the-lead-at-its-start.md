# A full node took the lead at its start, and could not use it

**Found by** the independent tester of the fixes to disks and clocks (wardens-3). [An earlier fix](unfit-node-kept-the-lead.md) caused it.

**How it showed.** A full node had left the lead to its mirror, and was restarted. It deposed the mirror and never settled, so deletes got a 503.

**Cause.** Only the process knew that it was unfit.

**Fix.** A node with a mirror starts as unfit if it has no room for its reserve.

**Cost.** It then takes the lead from a sound mirror only once it has its reserve and 4 MiB.

**What failed.** With writes at the mirror right after the restart, the fault did not show. After 15 quiet seconds it showed in three runs of three, and in none of three with the fix.

**What remains.** A full node spends its reserve on its mirror's records. It then lacks acknowledged writes, so it cannot answer once the mirror stops: only refusing those writes would avoid that.
Nor can it store the deletes that follow them, so they free no space there. That needs a way to drop segments out of the log's order, which has not been tried.

**Test.** `register.TestAFirstMachineThatStartsUnfitLeavesTheLeadWithTheSecond`. The scripts `full-follower` and `full-follower-frees-nothing` have what remains.
