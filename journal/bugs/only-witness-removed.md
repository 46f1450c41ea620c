# A paired node whose only witness was removed needed nobody's word

**Found by** seed 7011 of `TestMirrors`, in which the node never healed ([the first look](paired-seeds.md)). There were two bugs.

## A quorum of nobody

If removals make a quorum impossible, all the witnesses that remain will do. With two or more, a setup is orphaned by the time that none remains. A setup of one never was, so the node had its lease, its claims and its commits from nobody.

**That allows a stale answer.** The removed witness may run on, unaware, and renew the lease of a mirror that is cut off from its node. The node waits out one lease and shows a write, and the mirror reads without it.
The register's model shows this. We have not reproduced it with whole nodes. The mirror cannot write, since it would need two witnesses of one.

**Fix.** Such a setup is orphaned, and "all that remain" needs at least one. Our first guess was the former alone: the node healed, and the stale read stayed.

**Cost.** As with more witnesses, the node now waits for `vouch` if its mirror is gone or has restarted.

**Test.** `TestNobodyIsNoQuorumOnceEveryWitnessIsRemoved`, for one to six witnesses. Only the first failed.

## A settled roster became disputed

A mirror's manifest shows no roster. When it replaced its node's, a planner lost the proof that the node had stored the newest one. That a roster was settled was remembered only if somebody had asked in time.
After two removals in a small alliance the proof needed that node, so searches were partial from the moment that the mirror led. No answer was wrong.

**Fix.** The view takes the tally just before such a manifest replaces the node's, as a search at that moment would have.

**Still open.** A planner that starts after the mirror has taken over has no such proof, so we expect its searches to stay partial until the node returns.

**Test.** `TestAMirrorsManifestNeitherSettlesNorUnsettlesARoster`.
