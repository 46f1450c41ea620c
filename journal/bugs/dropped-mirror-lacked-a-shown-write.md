# A dropped mirror answered without a write that its node had shown

**Found by** fresh seeds of the simulation: 20270109300 of `TestUnpaired`.

**How it showed.** A node stored a write, and was killed before its mirror had it. It restarted with another mirror, and a search showed the write. The next search went to the former mirror, and did not. The write was never acknowledged.

**Cause.** A node [hides a write](failed-write-seen-and-gone.md#a-mirror-that-is-not-paired) from reads while a mirror that is not paired could answer without it. But it looked only at the mirror in its settings. A dropped one has a lease until 3 s after the next pledge.

**Fix.** If the disk has a write of which neither the mark nor a witness knows, and a former mirror may have a lease, reads wait for that to end. The witnesses are told of the write only then, so a second restart waits too.

**Cost.** In that case the archive is missing for about 3 s, or until a write quorum of witnesses answer. Only a mirror that answers unpaired, beside a member of 0.3.0, can cause it.

**What failed.** Keeping the node `recovering` meanwhile. It then publishes no manifest, and so never commits the pledge.

**What remains.** A node that was vouched for does not wait. Nor does one whose witnesses were reset, which the judge does not hold to this either.

**Test.** The story `mirror-dropped-without-a-write`.
