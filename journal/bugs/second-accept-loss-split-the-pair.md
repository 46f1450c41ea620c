# A second `accept-loss` split the pair

**Found by** the independent tester of backups in buckets (`tanks-3`). No release has it.

**How it showed.** A mirror took a write while its node was down, and both then lost their `data`. After `restore` and `accept-loss`, the node asked for that command again.
After the second, it and its mirror held "different histories", until the mirror's `data` was removed once more.

**Cause.** The node filled its empty mirror while the first request was pending. Each `accept-loss` starts a new history, which that copy lacked.

**Fix, in part.** A node fills no mirror while `accept-loss` is pending, unless it leads or is stranded. [That rule](mirror-undid-the-way-back.md) had held only for restored shelves.
The node still asks for the second request, since the first cannot cover a write of the mirror's that the node has not heard of.

**Cost.** The mirror stays empty until the request has taken effect.

**Still open.** A node that leads or is stranded still fills its mirror, so a second request there still splits the pair. The independent tester of this fix showed it at a node that leads (`emptied-2`).
That node fills its mirror, and is `recovering` for about 3 s more while its witnesses store its pledge. An operator who stops it then and repeats the command gets "different histories".
The fix did not cause this, and 0.4.0 was not tried. Moving the mirror's `data` away mends the pair. No cure was tried, since there was no time to test a change to replication.

**Not chosen.** Keeping the history at a second request could let the node overwrite a mirror that has taken writes since the first.

**Test.** `sim.TestNoMirrorIsFilledWhileAcceptLossIsPending`. `sim.TestKnownSecondAcceptLossThatSplitsThePair` is expected to fail, and also follows the remedy.
