# A newcomer made a debt endless

**Found by** a review of [the fix of debts](debts-ended-unpaid.md), on real processes (review-saved-2). No release has it.

**How it showed.** One of three members was off, and another was restarted and vouched for. A fourth joined, and the absent one came back. The node still refused every delete with a 503, which said to wait for witnesses that were all there. Only `--ended` helped.

**Cause.** Any change of the set counted as the loss of the unheard witness, even one that only added another.

**Fix.** The wait ends once a claim quorum of the earlier set have been heard, if all of those are still witnesses. The notes have only a hash of that set, so the node looks for it among the subsets of its own, of which there are at most 64. A list in the notes would have changed their format.

A debt is no longer paid while a witness is unheard. The larger set can shut an original out while that witness still gives it a lease, so paying from then would end too soon.

**Cost.** After such a change the node runs off its whole home lease, from when the witness is heard.

**Test.** `sim.TestAVouchIsRunOffOnceItsUnheardWitnessIsBackThoughAnotherWasAdded`.
