# A word for each half year

**Status: current.**

A tier tells of the oldest and the newest record that a word has in each square. So a search of an area with an end date had to ask every archive that was there both before and after: [33 for 4 that match](buying-less.md), and 300 at 60 billion by a model.

## The design

Each record with a footprint has one more word for each *period* of 2^24 s that it touches, or the *long word* if that is over four. These are ordinary entries, so tiers, proofs and keepers did not change, and a keeper of 0.5.0 proves them.

A search of an area with an end date needs one of its last three periods, or the long word. If it begins earlier, the empty word stands for all before them. A record that ends after one period also has the next, so each of those keys but the last bounds a match by its period's end, with or without a proof.
The planner buys the proofs by its usual prices, and for a search with no word now does so before the first wave.

A flag in the manifest's list of tiers says that they have periods. It needs no check of each tier, since the same release rebuilds them all for its tokenizer.

## Figures

`tidebench requests --records 100000000 --abridge --sites --mix window:2,area:1,period:1,sensor:1 --searches 1000 --seed 8103`, among 1,000 archives. Time is virtual, so the figures repeat. The length of a period was chosen on this seed.

| Before, and now | Archives with a match | Contenders | Asks | Probes | KB of proofs | Asks of a count |
| --- | --: | --- | --- | --- | --- | --- |
| `window` | 14.8 | 30.0, 14.3 | 30.6, 20.1 | 1.7, 3.4 | 3, 20 | 35.8, 28.8 |
| `area` | 16.1 | 7.7, 5.0 | 10.1, 8.5 | 1.2, 1.2 | 5, 6 | 24.0, 22.4 |
| `sensor` | 9.6 | 5.3, 4.0 | 8.6, 8.5 | 1.4, 1.6 | 6, 8 | 14.3, 14.3 |
| `period` | 10.4 | 6.9, 6.3 | 9.9, 9.7 | 2.8, 3.5 | 17, 22 | 18.3, 18.4 |

Those abridged tiers grew by 3%, and whole ones must grow by less. We did not measure the cost to a load, which is one more posting beside a record's 25. On real nodes, none of 1,476 checked answers of `survey` was wrong.

At this size the gain in asks about pays for the proofs. It should be larger at 60 billion, where an ask costs five times as much and the model has 300 contenders fall to between 51 and 109. **That was not run.**

## What failed

| | |
| --- | --- |
| Periods of a quarter year, four to a search | 13.2 contenders for `window`, but 20.6 asks |
| Counting periods as words, in the planner's estimates | A search with two words has loose bounds, and asks distant members early. `period` then asked 11.2 |
| Periods for records with no footprint | No search can use them, and a busy archive on a geostationary line spoiled more searches in two seeds of 20 |
| No long word, with a long record in each of its periods | On paper. It would spare one proof in three, but a record of a century would have 188 words |

## What stands in the way

- **Asks are still above contenders,** since a keeper is asked only if its claims pay for the probe, and each key has its own keepers.
- **A search of the past with no area,** such as `known`, gains nothing: every archive has records in every period. That needs the time of every use of a word, at about 20 bytes a record.
- Bounds within a period are as coarse as visits, which ten years back is about a year. So a floor outranks few of the archives that were there.
