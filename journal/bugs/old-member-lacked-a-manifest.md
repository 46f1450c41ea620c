# A member of 0.3.0 that started while a mirror led refused every search

**Found by** the independent tester of the core (core-10).

**How it showed.** Among 14 members, one of 0.3.0 restarted after a fail-over. It listed the archive as unreachable, for any area.

**Cause.** It cannot check a mirror's head, so it was sent none. With no manifest it did not know that it may ask the mirror.

**Fix.** Members keep the node's last manifest while a mirror signs, if it has the old form, and give that to such a neighbour. It then holds what it would have held without the restart.
Not pairing beside such a member would have cost every archive its fail-over, and left the pairs that exist.

**What failed.** Pushing it with the listing. For 30 s after it was signed, the receiver doubts its great age, and takes it only in answer to a pull.

**Cost.** One more manifest in memory for each archive whose mirror leads in such an alliance. It does not help if all the member's neighbours have restarted too.

**Test.** `gossip.TestAReleasedMemberThatStartsGetsTheLastManifestThatItCanCheck`.
