# Suggestions and corrections

**Status: current.**

**The problem.** `errosion` got a complete answer with no records and no hint. The node that is asked may hold none of the records, and has only hashes of others' words.
The target was the right word among the first three for 90% of ordinary misspellings, within 100 ms.

## Design

| question | chosen | why not the other |
| --- | --- | --- |
| Where words come from | A new ask, for which an archive walks its dictionaries | Testing variants against the word filters needs no new ask. But a word of eight letters has over 400 with one slip, a pruner has 64 keys, and neither two slips nor completions are covered. It was not built |
| Matching | Our own table of weighted edits, with a row for each letter, which also says where to skip to | An automaton gives no cost, and the dictionary is no transducer. A doubled letter should cost less than a wrong one |
| Hidden and deleted records | Candidates are ranked by their raw counts, and recounted for the reader until no other could enter the first ten | Taking ten and then dropping the hidden ones would show them by the gaps |
| Shelves | The eight largest segments | The head alone may have no words at all |

The costs of slips were set once, before any measurement, and not changed.

## Measurements

`experiments/suggest/measure.py` draws words of the records evenly, so most are rare, each with one misspelling from the list of codespell 2.2.2.
The records are Multi30k's English captions in one archive, and NOAA's spill reports in two. Each figure is one run, on three cores that all nodes shared.

| alliance | words | among the first three: captions, reports | archives asked | median, worst ms |
| --- | --- | --- | --- | --- |
| 8, with the captions in three more languages | 1,000 each | **94.7%, 94.1%** | 7 | 1.8, 12 |
| 150 with 1.5 million generated records; later rounds only if no word was one slip away | 300 each | 80.0%, 67.7% | 33 | 8.5, 24 |
| The same, with later rounds unless such a word is common too | the same | 80.0%, 70.7% | 36 | 14, 48 |
| The same, with a last round for early slips (kept) | the same | **84.3%, 81.0%** | 41 | 24, 50 |
| 2, with the captions among 7.2 million generated records | 500 | **84.2%** | 2 | 3.5, 21 |

**The target is met in a small alliance, and missed among 150 and in a large archive.** The three rows of 150 share their words, so the last is not of unseen ones.
Among 150 the word was not offered at all for 10 and 14%, against 2% among 8, mostly since its archive was not asked. In the large archive it was offered for 92%, but generated words came before it.

## What stands in the way

- A wrong or missing letter among the first four leads to no archive. Each such guess is one more key to prove.
- Among 256 members or more those proofs come from keepers, and the last round has up to 15 keys. Its bytes there are not measured, nor is anything among 1,000, or on a cold disk.
  A walk reads up to 2,000 blocks, and ends at a quarter of the time that is left.
- The thesaurus and the names of places give no suggestions, and the other words of a text do not weigh in.
