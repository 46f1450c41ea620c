# The simulation takes a refill that lost power for done

**Found by** `TestMixed`, seed 1799418392, one of 3,500 new seeds: "a0000 did not save r13".

**Cause.** It is the model's. Once a restorer has fetched every file, its copy *may* have replaced the node's store, and `noteCopy` gives the model's disk the mirror's writes.
Here the power failed before the swap was durable, and the next start was cut off from the mirror. So the store still had its two old writes, where the model expected four.

**The product was right.** With the model left at the old writes, the seed passes to its end: the node says `recovering`, refuses writes, and is refilled once the cut heals.

**Fix.** The model allows either disk until the next start shows which it is, and then holds the node to that one whole. Skipping `noteCopy` after a loss of power would be wrong whenever the swap did last.

**Test.** None. The seed plays another history by now, so the fix was not seen to cure it.
