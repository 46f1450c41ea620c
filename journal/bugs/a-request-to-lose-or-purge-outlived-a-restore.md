# A request to lose or purge outlived a restore

**Found by** the independent testers of shelves and of the operator's tools (shelves-1, shelves-11, tools-3).

**How it showed.** After `shelf accept-loss`, a restore succeeded, and the node gave up what it had brought back: 749 of 6,000 records were left. After another restore, an old purge ran again and erased the later history's segments.

**Cause.** Both requests stayed in `shelves.toml` for good. The node also gave a segment up before its new shelves had said what they had.

**Fix.** A request is a file beside the store's own, with the position at which the log ended (`store.Wish`). It stays with its data, does nothing in another history, and is removed once it is met or needless. A loss needs a later survey of every shelf in use.

**Cost.** A request that 0.4.0 has left in `shelves.toml` is ignored, and must be made again.

**Test.** `shelver.TestAnAcceptedLossCoversNoLaterOne`, `TestAPurgeIsNotDoneInAnotherHistory` and `TestRemediesLoseOnlyWhatTheOperatorNames`; `remedies.TestRandomRemediesLoseOnlyWhatTheOperatorNames`.

**What failed.** The first version dismissed a request by surveys that were older than it, which still showed the lost files.
