# A word in nearly all records gave them all one rank

**Found by** an independent tester, by reading.

**How it showed.** With a word in all of five million records, a record that has it twice ranked 0 like any other, so the page came in the order of ids.

**Cause.** A rank is a whole number of 2^-20, and such a word weighs about 10^-7.

**Fix.** While the lightest word weighs under 1/16, all weights are doubled, up to the greatest that an owner takes (`query.WeightsOf`). That changes no order, and owners of earlier releases need not know.

**Cost.** None. Beside a very rare word, one that is in all of billions of records still has only a few steps of rank.

**Test.** `query.TestAWordInNearlyAllRecordsStillRanksThem`.
