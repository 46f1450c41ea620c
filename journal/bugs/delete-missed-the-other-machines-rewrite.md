# A delete missed the other machine's rewrite

**Found by** reading, in the [check of one register](../check-of-one-register.md).

**How it showed.** `delete` and `--sync` keep a record that is written after their listing. The node paused after a listing, the mirror wrote the record again unchanged, and the node got the lead back and deleted it.

**Cause.** An ETag cannot show such a write, so a process notes the ids that it writes. It trusted those notes though another had led meanwhile.

**Fix.** A listing names the epoch too. In a later one, or after a restart, its records are kept, and the command must be run again.

**A first fix fell short.** It still deleted them if the log had not grown, as 0.3.0 did after a restart. But an import that finds its rows unchanged logs nothing, so their records were lost in four tries of five.

**Tests.** `TestADeleteKeepsWhatTheOtherMachineRewroteAfterTheListing`, `api.TestADeleteKeepsARecordThatWasWrittenAgainAlike`.
