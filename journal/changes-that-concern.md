# A follower asks only the archives whose changes could concern it

**Status: current.**

## The problem

`/changes` skipped an archive only if it had had no write at all. In a busy alliance each poll asked nearly everybody, and any archive that was down was missing.
The conditions proved nothing, since a manifest that rules them out may have lost the very record whose delete the reader needs.

## Options

| Option | Verdict |
| --- | --- |
| The sequence of the last delete, in the head | One write in ten is a delete, and more replace, so a busy archive would always be asked |
| A summary of the deleted records | A second filter to build, send and keep free of hidden records |
| A bit in the cursor: "had no match at this place" | Wrong. A reader may get a record from a search after its place, and that record may come and go between two polls |
| **How far back the manifest reaches** | Built. A summary narrows only when it is rebuilt, so until then it covers every record that has lived since the last rebuild |

A version names that sequence, in a few bytes that seldom change. If the reader's place is no earlier, the manifest and keepers' proofs rule the archive out as for a search, and its place moves to the version's.
After a rebuild each follower asks once. A fold that only merges runs is no rebuild. Nor is an outline that comes out the same, so an archive's own records leave no trace here.

Three more conditions keep it safe:

- The place's maker must be the version's, and the reach starts anew with each maker and each start. Otherwise a reader of a history that was lost would never get its 410.
- A place may be ahead of the version only if that maker has written since. A backup that is restored and never written to looks just like a version that lags.
- A version has no reach while an embargo has ended whose record it lacks. That record can be read and deleted before any summary has it.

Witnesses' word now rules a silent archive out too, but moves no place.

## Measurements

120 real nodes with 2 million records took 1,200 more a second. Twelve followers of each kind polled every 5 s, at random nodes. All 60 copies ended with as many records as a search counted.

| Conditions of | `rare` | `ranked` | `subject` | `place` | `topic` |
| --- | --: | --: | --: | --: | --: |
| Asks a poll, with proofs bought by the rule for pages | 26 | 8.6 | 9.1 | 33 | 39 |
| Asks and probes now | 3.2; 0.9 | 4.3; 0.9 | 4.8; 0.5 | 11; 1.9 | 14; 1.9 |

The earlier code was not run. It asked every archive that had been written to.
`seeds.TestNarrowFollowers` passed 150 seeds, and 60 copies stayed level among 48 nodes of which half ran 0.5.0.

## Open

A word that every archive has had at some time still has each written archive asked. Judging only the tiers since the place would need the last delete too, and a proof has more bytes than an ask.
