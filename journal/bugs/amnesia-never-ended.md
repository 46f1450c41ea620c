# A newcomer spoiled searches if its witnesses had once been refilled

**Found by** the developers, by reading.

**How it showed.** Members were refilled from their mirrors, and later a newcomer was admitted. No search was complete until it started.

**Cause.** A disk that was found old may lack wards. That flag was never cleared, so the node doubted what it knew of any member for which it had no ward, and no merge could count it. A merge that had ended the doubt was forgotten at each start.

**Fix.** The doubt covers only members up to the roster that its next check confirms, whose number goes in the file `amnesia`. Half of the members then showed no later roster, so a later newcomer had neither written nor pledged.
At most its claim is forgotten, which the quorums bear as they do any one old folder. The file goes whenever the disk is found old again. A ward whose doubt a merge has ended now outlasts a start.

**What remains.** If most witnesses of a newcomer lose their disks together after its admission, nobody can know that it never started.

**Cost.** One small file. The number is not in the state file, whose format earlier mirrors must read.

**Test.** The story `witnessed-newcomer-after-refills`.
