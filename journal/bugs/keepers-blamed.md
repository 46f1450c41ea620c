# A wrong count of pages in one manifest got sound keepers blamed

**Found by** the independent tester of faulty members, with a buggy build (faulty-L2).

**How it showed.** One member listed a tier with a wrong count of pages. Each keeper that was probed was logged as sending a bad reply, and its proofs about later members were thrown away.
With another member down, 51 of 100 searches for a word of a third were refused.

**Cause.** A probe named a layer by its root alone. The keeper proved with the shape that it held, and the planner read with the shape in the manifest.

**Fix.** A probe also gives each layer's pages. A keeper says nothing of a layer that has another number, so only its owner stays eligible.

**Cost.** One to three bytes for each layer in a probe. A keeper of an earlier release skips the field, and can still be blamed.

**Test.** `manifest.TestAWrongCountOfPagesSpoilsOnlyTheProofsAboutItsOwner`.
