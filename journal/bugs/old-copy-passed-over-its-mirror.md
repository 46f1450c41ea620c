# A paired node's old copy took nothing from its mirror

**Found by** seed 434 of `TestMixed` at 12dbc60a. The faulty line is the same in 0.6.0; other changes had moved the seed's history.

**It showed** as a pair that did not heal. Among three members, one witness alone stored four writes, and the mirror fetched them from it. That witness was removed, and a clone of the node started from before them.
The clone rightly said that nobody could confirm its disk. But it stayed at write 2 beside a connected mirror at write 6, so its operator could never truthfully vouch for it. A `vouch` all the same lost the writes.

**Cause.** Two thresholds were one witness apart. The check doubts a disk once a write quorum of the witnesses are removed. The register heeded the mirror's log only once a quorum of the *mirror's* were, which is one more.
Between them the node asked only witnesses, and those that were left had nothing. It caught up by luck if the mirror answered before any witness did.

**Fix.** Until a first machine may lead, it also takes a higher log from its mirror if the setup is `thin`, which is the check's threshold. No quorum changes, and it costs nothing. It then still asks for `vouch`, which is now true.

**Wrong guesses.** We suspected the new wait for a lease before an unpaired mirror is filled, but this pair was paired. We then tried a restart that copies the mirror's files, which could have looped beside a mirror that leads.

**Test.** The story `found-paired-copy-beside-a-later-mirror`.
