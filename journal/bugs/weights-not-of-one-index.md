# The bound on one archive's sway changed honest pages, and did not hold

**Found by** us (K15), and the independent tester of searches (search-7).

**How it showed.** Where one honest archive dominated, a complete page by relevance was not that of one index: on six real files, 391 searches of 1,000 had a changed weight, and 17 another first ten.
Yet the manual's bound, that no archive can halve or double the weight that the others would give a word, did not hold: a third archive took a weight from 1.38 to 4.64.

**Cause.** Two promises that cannot both hold, and of which the second cannot hold even alone. The tester's three archives show it. They have 1,000, 1,000 and 50,000 records, of which 1, 500 and 1 have the word.

| weight | | so the bound demands |
| --- | --: | --- |
| without the third | 1.38 | at most 2.77 |
| without the second | 9.92 | at least 4.96 |
| of one index | 4.64 | |

No number meets both demands. And any bound at all departs from one index for some honest alliance, since a member that lies about its records sends the same bytes as one that has them.
It could also get the same weights honestly, by storing such records.

**Fix.** The contract's promise stands: the weights are those of one index. The caps and `sway.go` are gone, and so is the manual's sentence.
Statistics now name their write sequence. A report that is impossible, or has over twice the records of its sender's manifest of the same writes, is logged and left out, and refuses nothing.
At first "the same writes" went by the sequence alone. Seed 3004 of `TestForks` showed a sound member left out after it had accepted a loss, so statistics name their incarnation too
(`planner.TestStatisticsOfALaterIncarnationAreNotHeldAgainstAnEarlierManifest`).

**Cost.** A member whose statistics are false but possible sways the order, among any number of archives, as it could between two. It cannot add or hide a match. `exclude_collections` leaves it out.
The tester's script for the bound still fails, as it must.

**What failed.** Tightening the bound to the manual's sentence: the table shows that it has no solution.

We also looked for a bound on liars alone, from what a member signs and sends. Its manifest does not give one: it signs that itself, and an honest member's statistics run ahead of it by any amount after a bulk.
Nor does its page, which shows only that at least so many of its records have a word, while a word is made light by claiming that more have it. A member with no match sends no page at all.

**Test.** `planner.TestTheWeightsAreThoseOfOneIndexOverTheArchivesThatAreNotMissing`, `planner.TestImpossibleStatisticsNeitherRefuseNorSwayASearch`.
`planner.TestFalseStatisticsCannotHalveAWeight` is expected to fail.
