# A pause, a stopped member or `max_fanout` changed a complete page by relevance

**Closed since.** [Keepers now count the words](../weights-from-keepers.md), and the weights are estimates that the reply gives. No archive is missing for want of its counts.

**Found by** the independent tester of searches (search-1, search-3).

**How it showed.** One of three equal archives paused for 0.3 s, and answered in time. The page was `complete`, and had none of the best ten records.
So did a page with `max_fanout=1000`, when the area ruled one archive out.

**Cause.** The weigher took statistics as a guess that the search could do without. It waited 100 ms for anyone, let the others stand for whoever was late, busy or down,
and asked no archive that was not eligible once there was any `max_fanout`. The coverage said nothing of this.

**Fix.** One rule: a member whose statistics the weights need, and lack, is missing. They are needed of every eligible archive, and of every other that is searched and has records, whose mirror may answer for it.
The weigher waits for up to two thirds of the deadline, and passes `after` on. Requests to archives that are not eligible count as probes, so `max_fanout` does not touch them.

At first a sample of 32 stood for the archives that are not eligible, where there were more, so a complete page still rested on an estimate. All are now asked, and admission counts them.
A member is passed over as empty only if its manifest proves that, since the count of records there is an estimate.

Archives that `collections` or the path left out counted too. An independent record of a cluster under faults showed them listed as missing 21 times, though the manual says that they are not eligible.
The index is now that of the archives that are searched, as it always was with `exclude_collections`.

**What cannot be fixed.** A searched archive that is down is missing, unless it is empty or there is at most one match. Take two runs in which it lies outside the area. In one, most of its records have "oil" and one has "diesel"; in the other it is the other way round.
Its manifest and witnesses say the same in both, and one index orders `oil OR diesel` differently. So the page cannot be both complete and given. The contract's meaning of `complete` stands, at this cost in availability.

Where its filter proves that it lacks every word, the weights still need its exact number of records and of words. The manifest has an estimate of the first, and nothing of the second, and a write that widens nothing makes no new version.
Sending both to the witnesses with every write would serve only that case, and was not built. Taking the weights from just the archives that have a match needs no down archive, but is not one index over all.

**Cost.** Availability: while an archive with records is down, a first page by relevance is partial, and so refused by default, even if that archive has no match.
Among 1,000 archives with no mirrors some archive is nearly always down.
A first page makes a request to every searched archive, where it made at most 64. Among 100 nodes with three eligible, on three cores, two runs of 300 such searches took 21 and 23 ms of CPU each, against 8 and 12 with the sample. A paused member delays the first such search by two thirds of its deadline.

**Test.** `planner.TestTheWeightsAreThoseOfOneIndexOverTheArchivesThatAreNotMissing`, `planner.TestABystanderIsNotNeededWhereItsWordsCannotMatter`.
`planner.TestTheWeightsAreThoseOfTheArchivesThatAreSearched`, `planner.TestAPriceCountsTheBystandersOfASearchByRelevance`.
`planner.TestADownArchiveWithNoMatchDoesNotSpoilAPageByRelevance` is expected to fail.
