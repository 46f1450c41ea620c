# Giving way delayed writes

**Found by** the independent tester of overloads. Both faults came with [giving way](late-in-an-overload.md), and 3125d45 has neither.

**How it showed.** With 8 nodes on one core, 2,600 small writes a second and no search, 21% got 503 for want of witnesses, against 0.5% at 3125d45. At 2,000 a second none did.
And in an overload of searches, a held write was answered after up to 3.9 s, where 2 are promised.

**Cause.** A write's own wait counted towards giving way, and nothing asked whether a search was about. So witnessing stood behind new writes.
A hold counted its tries and not the time, and each try gives way.

**Fix.** Nothing gives way in a node that has had a write in the last 2 s, and no search or ask. A hold ends 2 s after its first try.

**Cost.** The first search to reach such a node waits its turn among the writes. A held write gets fewer tries in an overload, and its last can still wait for a core.

An independent tester then ran both scripts. Writes alone got 2,093 refusals, against 1,548 at 3125d45. Ten held writes took over 2.5 s, the slowest 2.63, against none.

**Test.** `admission.TestWorkGivesWayToWritesOnlyBesideSearches` and `TestAHoldEndsByTheClock`, which were expected failures before.
