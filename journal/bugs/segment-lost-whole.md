# A few bad pages cost a whole segment

**Found by** the tester of the fixes to storage, and the developers.

**How it showed.** `accept-loss` gave up all of a segment of 20,000 records after five bad pages at its start, or with both copies of its checksums and one more page.
For a segment of 3b1e79d one page was enough: its last, or the one on which its checksums begin. So was a file that had been cut short.

**Cause.** No record can be read without the footer, the checksums and the phrase book. The book had one copy, and the copies of the other two lay within nine pages.

**Fix.** Each segment has a second file with those three, which a repair uses in place of the segment's own. Stored segments get theirs at the first start, with no rewrite.
For damage that comes before that, the repair works out what it can. Every page that it uses has still passed a checksum.

| lost | found again by |
| --- | --- |
| Every footer | The checksums begin with that of the first page, so they can be found. The offsets of the groups follow the last group, and the id table must agree with them |
| The page on which an earlier segment's body ends and its checksums begin | That page is derived again from the records, or taken from the parity if its own checksum or the summary's hash vouches for it. The whole must then give the footer's checksum of the parity |
| Both copies of the checksums, and another page | The spare checksums are under the parity. That works in three cases of four |
| The phrase book | Another segment with the same book |

**Cost.** One more file and two more syncs for each segment, in the background. It takes 0.1% of the segment and the size of its book, which is up to about 400 KB.

**What failed.** A third copy inside the file was the first plan. The file is written in one pass, so every copy of the checksums follows the records, and a lost tail takes them all.
Taking the last page from the parity unchecked would have been simpler, but it then absorbs any damage to the pages that share its parity.
Writing a spare was at first a step of `Maintain` like any other. Beside steady writes those steps left a purge no turn, and a test of 1 s took 83.

**What cannot be done.** Files that were damaged before this release first ran on them have no spare. A phrase book that no other segment shares is then nowhere: the rows hold only numbers of phrases.
A segment of 0.2.0 under 4 MiB has its checksums on its last page and no parity, so without that page a sound record and an altered one look the same. `bugs/run damage-before-the-upgrade` shows the first.

**Test.** `index.TestARunOfAnyLengthCostsOnlyTheRecordsOnIt`, `index.TestBothCopiesOfTheChecksumsAndAnotherPageCostOnlyThatPage`, `index.TestAnyOnePageAtTheEndOfAnEarlierSegmentCostsNoRecord`,
`store.TestWideDamageToASegmentCostsOnlyTheRecordsOnIt`, `store.TestAReleasedSegmentOutlivesItsFootersOrItsChecksums`, `store.TestAReleasedSegmentBorrowsThePhraseBookThatItHasLost`.
