# Relevance takes its weights from keepers

**Status: current.**

## The problem

A first page by relevance asked every member for its statistics: about 1,050 requests among 1,000, and any absent member spoiled it. The aim was 60 requests, with 99% of a page's records those of one index.
[A sample](weights-by-sample.md) keeps 98%.

## The design

Each page of a tier ends with a rounded count for each of its words. Entries had those already, and 0.5.0 reads no further than the values, so neither needs a new version.
The planner asks one keeper in each of a word's four groups, beside its first proofs, so weighing costs no round trip of its own. The mean length of a record is in a new part of the manifest, of about five bytes.
A head was no place for it: its fields nearly fill the 223 bytes that an RSA signature carries.

The keeper gives a count for each archive, and not their sum. That is about five bytes an archive both ways, and shows which it lacks, so that another keeper can be asked.
Up to 32 archives are still asked themselves, so small alliances and searches of a few collections keep exact weights. Keepers stand in for one that fails or is late.

## Measurements

120 real nodes with 2 million records, and 300 searches of each kind, against 48367c3d on the same folders. Counts then had 4 steps for each doubling.

| Ordered by relevance | Requests before | Now | Records of a full page that stay | The same by a scan of 1,000 archives, with 16 steps |
| --- | --: | --: | --: | --: |
| `ranked` | 118 | 9.6 | 99.7% | 99.99% |
| `synonyms` | 111 | 8.5 | 99.5% | 99.97% |
| `place` | 118 | 13.1 | 100% | 99.97% |
| `topic` | 121 | 19.8 | 99.7% | 99.98% |

The scan is `go -C experiments run ./weights -records 20000000 -seed 7302`. It rounds once for each archive, and has no deleted records.

Among 1,000 archives with 100 million records, `ranked` takes **74 requests, so the aim of 60 is missed**: 55 asks, 10 probes and 10 requests for counts. Of the 55, 43.5 have a match.
That is from `tidebench requests --records 100000000 --abridge --mix ranked --searches 400 --writing 20s --seed 5521`, which plans the search as a count and adds four requests for each word.

The counts add 0.7% to the layers that are kept, and 1.4% to those that are sent, among 30 archives with 600,000 records. 16 steps cost no more than 4, since most words occur once, and their bits at a page's end are left out.

## What failed

- **Taking a word to be as common where it was not counted.** Among 48 nodes of which half ran 0.5.0, pages kept only 98 to 99%, and some weights were off by over 1. We blamed the rounding, and finer steps changed nothing.
  Two of the four groups had only keepers of 0.5.0, and archives have their own favourite words. Such archives are now asked, and those pages keep 100%. The guess remains for a group whose three keepers all fail.
- **Proofs by the usual rule.** It expects the first wave to be asked anyway, and so bought none for a large `limit`. Where nobody is outranked, each proof is now worth a whole ask.

## What stands in the way

Every archive that may have a match is still asked, as in a count, and the page needs them all. For `place` at 100 million that is about 220 archives, and more at 60 billion, where each has shelves.
So such a page is no safer from a stalled machine than a count is. Only a bound on scores would end that. It needs each word's most uses and shortest record in the entries, under a proof, and was not built.
`field` has no search by relevance, and `holdout` has 2%.

Sending a word's counts in its probe would save up to 10 requests.
