# A mirror that started alone waited 1.5 s to fetch a pending entry

**Found by** the second reviewer of changed fault tests (K229).

**How it showed.** After both machines lost power amid a write, a search 1 s after the mirror's start was complete in only 10 of 20 timings. The story had been moved to 1.6 s.

**Cause.** A mirror fetched from the witnesses only once they had not heard the leader for 1.5 s. Until then it had no lease, and turned asks away.

**Fix.** One that has yet to get a lease, and has no link, fetches once a quorum have heard no leader since its start, for at least 250 ms. It claims no sooner.
With 500 ms only 15 of 20 were complete, since the next poll came at 1 s.

**Cost.** If it starts cut off from a live node, that first lease may hold up a write for 3 s, as a level mirror's already could.

**Test.** The story `mirror-both-restart` and `sim.TestAMirrorThatStartsAloneAnswersInTime`, which requires all 20 at 1 s.
