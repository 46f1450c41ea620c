# Every fast path is held to the plain answer

**Status: current.**

A page by large whole numbers was complete and wrong on a path that only a costly search took. So each threshold that turns a path on has a test that forces it,
in every order and for every kind of value (`querytest`), and compares the result with a scan. Each test fails if no search took its path.
`experiments/planted/paths.py` plants a fault on each. The index's own paths are in `index.TestEveryPathGivesThePlainAnswer`.

| Path | What turns it on | Case of `TestEveryPathGivesThePlainAnswer` |
| --- | --- | --- |
| Shares of a page | A page by time of over `leastShare`, from over `sharedPages` shelves, with `timeForTwo` left | `shelver`: shares |
| Waves, and segments that a floor spares | A page by time with no count. `firstWave`, `waveGrowth`, `lastWave` and `wideCalls` size them | `shelver`: waves |
| Bodies that are fetched last | Over `eagerBodies` in a wave, or `flooredBodies` with a floor | `shelver`: bodies come last |
| Hedges, and held replies | A call that outlasts `patience` | `shelver`: hedges |
| Short asks | An archive of over `WarmRecords` that is not among the `FloorSetters` | `planner`: short asks |
| Pieces | Records of over `ask.FirstBytes` in one reply | `planner`: pieces |
| Floors in asks | `FloorFrom` targets or more | `planner`: floors |
| Outranking | A page with no count, and bounds below its floor. Hints join in over `HintedFrom` targets | `planner`: outranking |
| Keepers' counts | Over `fewWeighed` archives. The weights are held to within their rounding, and the page exactly to the weights | `planner`: keepers' counts |
| Cached replies | A search of over `worthCaching`, until the next write | `answer.TestCachedRepliesGiveThePlainAnswer` |

These paths do not depend on an order, and have tests of their own:

| Path | What turns it on | Test |
| --- | --- | --- |
| Tables of buckets that are cut | Over `firstBuckets` among all targets | `planner.TestBucketsAreExactThoughRepliesAreCut` |
| Writes that share a search for their ids | `wideCalls` shelves, and `openRounds` under way | `shelver.TestWritesAtOnceShareTheirCallsAndEachSeesItsOwnTable` |
| Sketches of shelved segments | A head that has read them | `index.TestASketch…` |

The tests found no fault in the product. They did find that the planner's and the shelves' scans ignored the last digits of large numbers, so that no test there could have seen such a fault.
The planner's tests stand a scan in for each owner. A search that a node hands to its mirror is not forced in every order.
