# Relevance cannot take its weights from a sample

## The problem

A first page by relevance asks every member for its statistics: about 1,050 requests among 1,000, and any absent member spoils it. The weights may become estimates, if 99% of a page's records stay those of one index.
The plan is a rounded count in each word's entry, which keepers add up. That keeps 99.8%, but needs a new version of the entries.

A sample would need no format. The archives with a match are asked anyway and give exact counts, and a few others, drawn by size, stand for the rest. Weights are logarithms, so they should bear a large error.

## The trial

`go -C experiments run ./weights -records 20000000 -seed 7302` scans 1,000 archives, and ranks the matches of 600 searches of each kind by both weights. Only full pages of two or more words count.

| Records of a page that stay | Archives with a match | Those alone | And 8 others | And 32 others |
| --- | --: | --: | --: | --: |
| `ranked`: alternatives in a bay | 29 | 96.4% | 96.3% | 97.1% |
| `synonyms` | 25 | 95.3% | 95.2% | 95.9% |
| `place`: two words that must meet | 41 | 99.5% | 99.5% | 99.7% |
| `topic` | 104 | 98.9% | 98.9% | 99.0% |

## The verdict

**A sample of 32 gains under one point, and misses the 99%.** The guess was wrong because the error is not noise that a sample averages out. We take the cause to be that an archive has its own favourite words, so that a few unasked archives hold most uses of a word.

It matters most for alternatives, where the weights decide which word's records lead. So the counts in the entries are needed. Until then relevance asks everybody.
