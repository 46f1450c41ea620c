# `purge` left the hashes of deleted words in `data`

**Found by** the listing of the promises (X9): the help said "every trace", and the manual excepted the summaries.

**How it showed.** After a purge, `data/summary` and the manifest could still confirm a guess at a deleted record's words, with its rough place and time. For a few deleted records that lasted for years.

**Cause.** The keys are rebuilt only once a fair share of the archive has been deleted.

**Fix.** The end of a purge makes the node rebuild them. The command removes the stored summaries, which are a cache, so a node that is stopped or restarts at once keeps none either.

**Cost.** One rebuild and one fetch by each keeper for each purge. A start before the rebuild is over has to do it, and a large archive is asked more meanwhile.

**Test.** `manifest.TestAPurgeDropsTheWordsOfEvenOneRecord`, `TestAPurgeLeavesNoEarlierSummary`.
