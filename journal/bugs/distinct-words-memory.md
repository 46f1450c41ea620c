# A bulk of words or names that never repeat took far more memory than it was charged

**Found by** us, among [the writes that passed their budget](writes-passed-their-budget.md).

**How it showed.** Each figure is the peak of anonymous memory of a lone node on three cores, in one run, with `GOMEMLIMIT` at 400 MiB so that little of it is garbage. The bulks have 63 MiB, and are charged 315.

| | before | after |
| --- | --- | --- |
| Words of 32 letters that never repeat | 661 MiB | 294 MiB |
| 100 property names a record, likewise | 709 MiB | 589 MiB, for a like bulk |
| 100 keywords a record, likewise | 594 MiB | 496 MiB |
| Lines of 10 to 20 degrees | 1,013 MiB | 701 MiB |

The lines' first run had a heap profiler beside it.

**Causes.** A bulk was indexed in runs only if it had many words, though a new word takes nine times the memory of one that repeats. A block of columns had a column for every name, at about 250 bytes each.
And a summary's millions of visits to places were sorted through two copies.

**Fix.** Runs are cut by a count in which a word's first use weighs more (`store/runs.go`). A bulk that is dear for its size is split however small it is, which took twelve of 5 MiB at once from 641 MiB to 396.
A long list of visits is sorted in place.

**Cost.** Each word of a bulk is hashed once more: an ordinary one of 63 MiB took 3.5 s in place of 3.3. More bulks are written twice, as runs and merged.

**What failed.** A limit of 65,536 columns a block, with the mark of too many values for the other records, brought the names to 318 MiB. The independent tester of that fix showed that the mark counts for every property:
a filter on a common one went from 1 ms to a refusal, in any search that asked such an archive. That is worse than the memory, so we undid it. A mark for missing columns alone would be a new format.

**Names, values and tags.** A block of columns was still gathered whole, in merges too: that of three such bulks had 896 MiB of live heap, and nothing bounded it.
Columns are now gathered 32 MiB at a time, as runs in scratch files, which are merged by name and value (`index/columnencode.go`). The format is unchanged, and the bulk of names takes 234 MiB.
A merge's batch of rows also kept each smaller array that it had outgrown, 76 MiB for 16. The cost is scratch space of up to twice the columns' size, for those over 8 MiB.
A segment's summary was also made whole on the heap, 420 MiB for one bulk of tags. It is now made of parts with half a million terms, in scratch files, except on a shelf.
The tests are `summary.TestManyTermsAreSummarisedInPartsWithTheSameResult`, `index.TestColumnsAreTheSameIfTheyAreMadeInRuns` and `testing/memorytest`, which kills a node that passes its limit. `ulimit -d` did not serve for that, since it counts memory that was given back.

**Test.** `store.TestWordsThatNeverRepeatMakeShorterRuns`, and `TestABulkOfWordsThatNeverRepeatTakesBoundedMemory` in `cmd/tidewater`, which measures a real node. The sort gives the same order as before, and was only measured.

**Long lines were cured** by [the new tiers](../manifest-format.md), which list a large footprint in at most nine coarse squares. A bulk of 8 MiB took a node to 71 MiB, and 64 MiB were not run again. The test is `TestABulkOfLongLinesTakesBoundedMemory`.
