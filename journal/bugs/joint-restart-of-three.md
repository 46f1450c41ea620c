# After a joint restart of three, one that died early spoiled every search

**Found by** the independent tester who followed up leads (leads-15).

**How it showed.** Three members started together, and one died just as the others had passed their checks. They were ready, and refused even searches far from its records.

**Cause.** A witness that starts may have gone back, so it abstains until its ward sends an addendum, or it has merged from a read quorum of the others. Among three that is two of one.

**Fix.** The ward makes up the number. Its echoes, which the witness needs for its own check, now say how far its disk goes: its newest pledge and last write. A witness that holds that much,
after merging from the other, vouches. Only one of the two folders may be old, so it has either forgotten nothing or holds all that it had stored. Earlier releases skip the field.

**What remains.** A write may have reached the ward's disk and no witness, when the three stopped. If the ward then dies within the same few milliseconds of its start, the witnesses still abstain.
They see just what they would if one of them had alone stored that write, and then gone back.

**Cost.** About ten bytes in an echo, among three members.

**Test.** `sim.TestANodeThatStopsAtABadMomentIsRuledOut`, and `TestAWitnessOfThreeThatWentBackDoesNotVouchOnItsWardsWord` for the other run.
