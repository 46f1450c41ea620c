# A pause, a stopped member or `max_fanout` changed a complete page by relevance

**Found by** the independent tester of searches (search-1, search-3).

**How it showed.** One of three equal archives paused for 0.3 s, and answered in time. The page was `complete`, and had none of the best ten records.
So did a page with `max_fanout=1000`, when the area ruled one archive out.

**Cause.** The weigher took statistics as a guess that the search could do without. It waited 100 ms for anyone, let the others stand for whoever was late, busy or down,
and asked no archive that was not eligible once there was any `max_fanout`. The coverage said nothing of this.

**Fix.** One rule: a member whose statistics the weights need, and lack, is missing. They are needed of every eligible archive, and of every other that has records, whose mirror may answer for it.
The weigher waits for up to two thirds of the deadline, and passes `after` on. Requests to archives that are not eligible count as probes, so `max_fanout` does not touch them.

For a member that is down we looked for a way to do without it. Its manifest can prove that it lacks a word, but not how often it has one, nor how long its records are.
And no page of two records can be shown to keep its order under unknown weights. So it is missing, unless it is empty or there is at most one match.

**Cost.** Availability: while an archive with records is down, a first page by relevance is partial, and so refused by default, even if that archive has no match.
That ends where more than 32 archives are not eligible, since a sample stands for them there, as before. Such weights are still an estimate: asking all of 1,000 members for each search is what the design exists to avoid.
Every eligible archive is now asked for statistics, where 32 were. A paused member delays the first such search by two thirds of its deadline.

**Test.** `planner.TestTheWeightsAreThoseOfOneIndexOverTheArchivesThatAreNotMissing`, `planner.TestABystanderIsNotNeededWhereItsWordsCannotMatter`.
`planner.TestTheWeightsAreExactAmongManyBystanders` shows what the sample leaves, and is expected to fail.
