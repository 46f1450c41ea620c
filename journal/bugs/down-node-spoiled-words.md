# A node that stopped amid new words spoiled every search for words

**Found by** the independent tester who followed up leads (leads-13).

**How it showed.** At 70 single records a second, with 10 to 40 new words in each, a node matched any word for 13 to 28% of the time. If it stopped then, even cleanly, it did so until it returned. So it went after a bulk.

**Cause.** The list of newest keys overflowed while a finished fold waited 2 s for its keepers, and the keys were given up. A clean stop did nothing to mend that.

**Fix.** Keepers get less time as the list fills: 250 ms once it is half full, and none at seven eighths. A write that finds it crowded asks for the fold at once, and a fold that writes may outrun is announced at once.
A clean stop first folds what was given up, sends the witnesses that manifest, and leaves the keepers their time.

**What failed.** A kill during a bulk load, or just after it, still spoils them. The list cannot grow, since earlier releases refuse a longer one and every member holds it.
Holding each write until keepers have its words would close the gap, but a fold takes longer than the 3 s that a write may wait, on a large archive or among 1,000 members. So ordinary loads would be refused.

**Cost.** Such a stream causes a fold up to a few times a second, where it had one every 2.5 s. A clean stop just after a load takes about 3 s more, and at most 10.

**Test.** `sim.TestANodeThatIsKilledAmidNewWordsIsRuledOut`, `sim.TestANodeThatStopsCleanlyAfterALoadIsRuledOut`, and `TestACleanStopAfterALoadLeavesAManifestThatRulesOut` on real processes.
