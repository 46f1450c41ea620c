# Giving way delays writes (open)

**Found by** the independent tester of overloads. Both faults came with [giving way](late-in-an-overload.md), and 3125d45 has neither.

**How it shows.** With 8 nodes on one core, 2,600 small writes a second and no search, 21% got 503 for want of witnesses, against 0.5% at 3125d45. At 2,000 a second none did.
And in an overload of searches, a held write was answered after up to 3.9 s, where 2 are promised.

**Cause.** A write's own wait counts towards giving way, and nothing asks whether a search is about. So witnessing stands behind new writes.
A hold counts its tries and not the time, and each try gives way.

**No fix has been tried.** The likely ones are to give way only if a search has come lately, and to end a hold by the clock. Both change the runs of the overloaded plants.

**Test.** `admission.TestKnownDelaysOfWrites`, which is expected to fail.
