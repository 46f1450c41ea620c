# A leading mirror that stopped after a load spoiled searches for words

**Found by** the independent tester of rosters (rosters-7).

**How it showed.** A mirror took 12,000 records and was stopped cleanly. Every search for a word was then refused.

**Cause.** Only a node folded its words, and left the keepers their time, before it stopped.

**Fix.** A mirror that leads does too, hosted or not.

**Cost.** Such a stop takes about 3 s more, and at most 10.

**Test.** `sim.TestAMirrorThatStopsCleanlyAfterALoadIsRuledOut`.
