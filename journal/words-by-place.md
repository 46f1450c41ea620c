# Words by place and age

**Status: superseded** by [manifest-format](manifest-format.md).

## The problem

A search wants the newest 20 matches. To [skip an archive](outranking.md), a planner needs a proof that its newest match is older than the page's last.
Cells give the newest record in an area, and nearly every archive has written something today. So the bound must be that of the search's words, and of its words in its area.

Keying every word in every place would make a filter as large as the index.

## What we chose

1. **Each key has an age**, of six bits: a logarithmic grade before the tier's epoch, from 2 s to 68 years. It rounds towards newer, so it is a bound.
2. **Each place keys only its newest records**, up to 3,200 words, and remembers the time of the first that it left out. A word that is absent there is no newer than that time.
   So the keys grow with the places, and not with the records. Past four million such keys, every place gets less depth.
3. **All keys of one word are in one slice**, and those of one tile share a page. So a word in a bay still costs four probes.
4. **New keys reach the keepers as small immutable tiers**, one for each version, which merge when of like size. Ages change with almost every write, since common words recur.
   The owner sends each layer to one relay in each group, and a version also lists its newest keys, so that it is usable before its tier arrives.

| Option | Why it lost | Built |
| --- | --- | --- |
| Keepers patch one growing tier of recent keys | Each of 250 keepers would rebuild a Merkle tree for each version | No |
| No list of the newest keys in the manifest | An owner that dies while pushing would leave a version that nobody can prove anything from | No |
| A depth for each word in place of each place | It does not bound the size: rare words would be keyed everywhere | No |
| Grades by rank among the tier's times | They change meaning at each merge, and need a table in every manifest | No |
| One Merkle root for a tier in place of one for each slice | Smaller manifests, longer proofs: about even | No |
| Bitmaps of days or records for each word, to rule out pairs of common words | By estimate, 8 requests a search for 15% more size, and nothing on large archives, where every day has every word | No |
| Leave recent records unkeyed, and ask every archive that has some | Costs no traffic, but a busy archive is then asked for every search of its area | No |

These were settled by arithmetic and not by a run. The last is a real trade-off, and [has since been run](fresh-keys.md).

## Measured

Asks for each kind of search, on 1,000 nodes and 100 million `field` records. The new figures are of seed 101 on eight machines, and the old of seed 7. Probes add about 3.5 requests a search.

| Kind | a09e045 | With ages and places | Target |
| --- | --: | --: | --: |
| A subject in a bay | 81 | 16 | 20 |
| The latest records | 950 | 13 to 19 | 20 |
| A bay's name and a subject, with no area | 478 | 218 to 228 | 100 |
| A known record, a pair of words, a quotation | | 550, 440, 500 | |
| All searches | 150 | 52 to 54 | 45 |
| Those with no count | | 44 to 48 | 36 |

The three kinds in the fourth row are 4% of the searches and 23 of the 52 asks. Each of their words is common and recent everywhere, and they seldom occur together.
Their page never fills, so there is no floor, and no summary of single words can help. Only keys of pairs would, we thought: [spans](spans.md) later took them to about a third.
