# A delete missed the other machine's rewrite

**Found by** reading, in the check of one register.

**How it showed.** `delete` and `--sync` keep a record that is written after their listing. The node paused after a listing, the mirror wrote the record again unchanged, and the node got the lead back and deleted it.

**Cause.** An ETag cannot show such a write, so a process notes the ids that it writes. It trusted those notes though another had led meanwhile.

**Fix.** A listing names the epoch too. In a later one, any write to the archive counts as a rewrite, as after a restart.

**Test.** `TestADeleteKeepsWhatTheOtherMachineRewroteAfterTheListing`.
