# A node that moved to a new charter with an emptied `data` needed no `vouch`

**Found by** the independent tester of witnesses (witnesses-2).

**How it showed.** The node asked only for `accept-loss`, or for nothing if it had never written, and then took writes. Its old alliance answered `complete` without them.

**Cause.** Only the state in `data` named the old charter. We had guessed that a write in the mark would hold such a node, but `accept-loss` waives that.

**Fix.** The file `notes`, outside `data`, names the alliance in which the node last had witnesses. Under any other it waits for `vouch`.

**Cost.** Every member writes `notes` once.

A node with no such note [goes by its fellows](new-charter-passed-a-latecomer.md).

**Test.** `witness.TestANewCharterNeedsVouchEvenWithEmptiedData`.
