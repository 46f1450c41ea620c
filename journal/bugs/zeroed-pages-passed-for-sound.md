# Zeroed pages passed for sound

**Found by** the independent tester of storage (storage-14), and the tester who followed up the leads (leads-11, leads-12).

**How it showed.** With the first pages of a small segment zeroed, a `complete` answer lacked its ten records, and each GET said 404. The same at the end of a large segment gave wrong counts. A mirror did not help.

**Cause.** A page that failed its checksum was accepted if the parity agreed with it, in case the damage was to the checksum. The parity of a page that is alone under it is a copy of it, so zeros agreed with zeros.

**Fix.** Whatever is restored must pass a checksum. Damage to a checksum is now told by [a second copy of it](damage-beside-the-records.md).

**Cost.** None.

**Test.** `index.TestDamageToAnEarlierSegmentNeverPassesForSound`, `index.TestChangesThatCancelOutInTheParityAreDamage`.
