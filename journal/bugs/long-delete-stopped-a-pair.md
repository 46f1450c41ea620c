# One long delete stopped a paired archive for good

**Found by** the independent tester of pairs (pairs-1).

**How it showed.** A delete of 100,000 ids of 180 bytes got a 503. Neither machine took a write again, even after a restart of all.

**Cause.** All the ids were one entry, which goes to a witness in one message. A witness dropped any message above its budget of 16 MiB, and every later leader adopted the entry.

**Fix.** `Store.Propose` measures the encoded entry. A write may have a little over 4 MiB, and an entry of the store's own 14 MiB. A witness's budget can go into debt for one message, which frees an archive that is stuck. A new leader drops a pending entry of 64 MiB or more, which no link carries and so no witness holds.

**Cost.** Such a delete gets a 413 with `max_bytes`, and comes in parts. A stuck archive needs its witnesses upgraded too.

**Test.** `store.TestNoEntryIsProposedThatWitnessesCannotBeSent`, `witness.TestAMessageBeyondTheBudgetIsTakenAndPaidFor` and `register.TestANewReignDropsAPendingEntryThatNoLinkCanCarry`.
