# Removing a running member while another was off stopped all writes

**Found by** the independent tester who followed up leads (leads-14).

**How it showed.** Of four members one was off, and a steward removed another. The two that ran took no write until the first returned. So it went among six or seven with two off.

**Cause.** A change of witnesses needs a write quorum of the old ones, and the removed one was refused at once.

**Fix.** A node that learns of its removal stops vouching, and then dials each member with a last echo: its parting. An owner that finds its own claim there counts the witness toward
a change of pledge, and toward its lease. That is safe since nobody can tell it from a witness that stored the next header and was removed a moment later. Writes never count it.
The parting rides in the greeting of the connection that is refused, as a field that earlier releases skip.

**Wrong guesses.** That the removal alone is enough: a member that has not heard of it makes half of the old roster together with the one that seems off, and the two rule the owner out.
That a bare "I have left" is enough: a copy of the owner may have taken over at that witness, so the parting must show the claim.

**What failed.** The tester of the fixes to members showed that a takeover can bring the witness back, without the header that its parting stood for. An old folder of the owner then passed its check, and returned a deleted record.
So a witness saves a doubt of every ward before it parts (`witness.TestAWitnessThatPartsDoubtsItsWardsOnDisk`). After such a takeover its wards may need another witness, or `vouch`.

**What remains.** A member that is off, cut off or of an earlier release when it is removed sends no parting, and counts as off.

**Cost.** One handshake with each member.

**Test.** The story `removed-witness-parts`, and `TestANodeIsRemovedThroughItselfWhileAnotherIsOff` on real processes.
