# A node was refilled under the charter that it had left

**Found by** an independent tester of the operator's tools.

**How it showed.** An archive began alone, saved its key and roster, and later signed a new charter with others. Its machine was lost, and the saved files were started. It refilled from its mirror, called answers `complete` alone, and overwrote the mirror's roster.

**Cause.** Charters have no order, so the node took any other charter at its mirror for one that its operator had left.

**Fix.** Only a folder that is as new as the mirror's may bring it another charter. An older or empty one waits, and says which file to copy. So does one of up to two members whose mirror is of an earlier release and names a roster that it lacks.

**Cost.** If a node loses its data just as it changes charter, its operator must copy the new `roster.pem` to the mirror too.

**Test.** `TestANodeIsNotRefilledUnderTheCharterThatItHasLeft` in `cmd/tidewater`.
