# A debt ended unpaid in four ways

**Found by** a test of real processes (queue-4, 5 and 6, and hunches-16 for K332).

**How it showed.** A successor acknowledged a delete, and an original that was cut off then returned the record. The successor had a new key and no data, or its only partner was removed, or its `notes` were damaged, or a witness that it had not heard at its `vouch` was removed.

**Cause.** Each took a lack of evidence for a lack of debt. A new key passed as a newcomer. A roster of one owed nothing. Damaged notes were taken for none. And a debt of fixed length began while the unheard witness could still renew the original's lease.

**Fix.** Doubt means owed.

- A key that follows an earlier one of its name owes its own home lease at its first start. So does a start with damaged notes, which also counts no claim as settled.
- The roster's size counts only in that an alliance which never had a second member owes nothing.
- The wait for an unheard witness ends only when a claim quorum of those same witnesses has been heard, or by `--ended`. The node takes no home lease meanwhile.

**What remains.** A process that no claim describes is taken to have had its successor's setting. The old key's witnesses know better, but drop its claim at the removal.

**Cost.** Deletes wait in those four cases, in the last until the operator says `--ended`. The notes have one more optional field.

**Test.** `sim.TestADebtIsRunOffThoughThePartnerIsRemoved`, `TestADebtOutlastsDamagedNotes` and `TestAVouchOwesUntilTheOperatorsWordIfAnUnheardWitnessIsRemoved`, and `alonetest.TestANewKeyWithNoDataOwesTheEarlierKeysHomeLease`.
