# A record that a full mirror cannot store holds up every delete

**Found by** the developers, who had listed it as a limit (K25).

**How it showed.** Another program fills the mirror's disk within a second of its last report of room. A bulk that the node has logged then does not fit there. Deletes get a 503 until there is room. Nothing is lost, and no answer is wrong.

**Cause.** A mirror must apply batches in their order, and the node has made the bulk visible before the mirror refuses it.

**Fix.** None. Small records draw on the mirror's reserve, so it takes a bulk, or about 750 KiB of them.

**Cost.** None.

**What failed.** Nothing was built. Holding the reported room back would take 2 GiB on every mirror, for the largest write. Asking the mirror for room before each bulk needs a new message, which a mirror of 3b1e79d does not know.
Letting a segment draw on the reserve helps only below 750 KiB, and spends the room that the deletes need.

**Test.** `bugs/run full-mirror`, which is expected to fail.
