# Relevance cannot take its weights from a sample

**Status: superseded** by [weights-from-keepers](weights-from-keepers.md).

## The problem

A first page by relevance asks every member for its statistics: about 1,050 requests among 1,000, and any absent member spoils it. The weights may become estimates, if 99% of a page's records stay those of one index.
The plan is a rounded count in each word's entry, which keepers add up. That keeps 99.8%, but needs a new version of the entries.

A sample would need no format. The archives with a match are asked anyway and give exact counts, and a few others, drawn by size, stand for the rest. Weights are logarithms, so they should bear a large error.

## The trial

`go -C experiments run ./weights -records 20000000 -seed 7302` scans 1,000 archives, and ranks the matches of 600 searches of each kind by both weights. Only full pages of two or more words count.

| Records of a page that stay | Archives with a match | Those alone | And 8 others | And 32 others |
| --- | --: | --: | --: | --: |
| `ranked`: alternatives in a bay | 29 | 95.3% | 96.4% | 97.8% |
| `synonyms` | 25 | 95.5% | 95.9% | 97.9% |
| `place`: two words that must meet | 41 | 96.8% | 98.6% | 99.2% |
| `topic` | 104 | 95.7% | 98.7% | 99.4% |

These replace figures that were wrong: the query for all records had an empty span of time, so the first trial counted almost no word.

## The verdict

**A sample of 32 misses the 99% for alternatives.** The guess was wrong because the error is not noise that a sample averages out. We take the cause to be that an archive has its own favourite words, so that a few unasked archives hold most uses of a word.

It matters most for alternatives, where the weights decide which word's records lead. So [keepers count the words](weights-from-keepers.md).
