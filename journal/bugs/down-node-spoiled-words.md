# A node that stopped amid new words spoiled every search for words

**Found by** the independent tester who followed up leads (leads-13).

**How it showed.** At 70 single records a second, with 10 to 40 new words in each, a node matched any word for 13 to 28% of the time. If it stopped then, even cleanly, it did so until it returned. So it went after a bulk.

**Cause.** The list of newest keys overflowed while a finished fold waited 2 s for its keepers, and the keys were given up. A clean stop did nothing to mend that.

**Fix.** Keepers get less time as the list fills: 250 ms once it is half full, and none at seven eighths. A write that finds it crowded asks for the fold at once, and a fold that writes may outrun is announced at once.
A clean stop first folds what was given up, sends the witnesses that manifest, and leaves the keepers their time.

**What failed.** A kill during a bulk load, or just after it, still spoils them. The list cannot grow, since earlier releases refuse a longer one and every member holds it.
We built two cures, and took both out. Each held a write between the store and the witnesses. The load was 100,000 records with three new words each, in bulks of 5,000, on one of four real nodes, which was then killed.

| The write waits for | The load takes | A search for another word, 40 s later |
| --- | --: | --- |
| Nothing | 1.4 s | Refused |
| Its fold | 5 s | Refused in 3 of 3 runs, since no keeper has the fold yet |
| Its fold, and the keepers' time | 71 s | Complete, as after six kills during the load |

The last makes loads 50 times slower, and has every member fetch a fold for each bulk. Its 3.5 s are also more than a write of under 250 records may wait. We kept the refusal, which loses nothing and ends when the node starts.

**Cost.** Such a stream causes a fold up to a few times a second, where it had one every 2.5 s. A clean stop just after a load takes about 3 s more, and at most 10.

**Test.** `sim.TestANodeThatIsKilledAmidNewWordsIsRuledOut`, `sim.TestANodeThatStopsCleanlyAfterALoadIsRuledOut`, and `TestACleanStopAfterALoadLeavesAManifestThatRulesOut` on real processes.
