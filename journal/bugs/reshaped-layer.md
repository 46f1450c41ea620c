# A layer of another shape passed for the one with its root

**Found by** the independent tester of faulty members, as a lead. We then reproduced it.

**How it showed.** A member offered a keeper a layer whose pages were the digests of a true layer's pages. It has the true root. The keeper held it, and never fetched the real one. Nothing was hidden, since a look-up compares the whole shape, but the owner could not be ruled out by its words there.

**Cause.** The tree's hashes have no prefix, since the signed number of pages fixes its shape. A layer that comes unasked has no signed number yet, and the keeper then asked only whether it held the root.

**Fix.** A keeper drops any copy that has the root of a listed layer and another shape, and so fetches the real one.

**Test.** `gossip.TestALayerOfAnotherShapeDoesNotStandInForTheOneWithItsRoot`.
