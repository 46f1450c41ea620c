# A modified member could push without limit

**Found by** the designers (K18).

**How it showed.** A member that sent 50 versions of 64 KiB a second had all of them read, decrypted and parsed by its neighbour, which then discarded them.

**Cause.** An origin's budget counts only what is accepted, so that no relay can use it up. The sender's own budget, 8 MiB a second, has to be wide enough for
the answers to pulls. And a message over that budget was dropped only after it had been read.

**Fix.** A peer is charged for all bytes of gossip that were not asked for and brought no new version, at 64 KiB a second and 1 KiB for each member.
While it is over either budget its connection is left unread, so TCP holds it back. No message changed.

**Cost.** The asks and answers of such a peer wait too, so it is missing from searches meanwhile.

**Limits.** No receiver can stop datagrams from arriving. Gossip that comes that way is still decrypted before it is dropped. Batches of rosters, and filters, have only their own budgets.

**Wrong guesses.** Unsubscribing from the origin does nothing, since a modified member ignores it. Charging only discarded versions left padding and unknown types free.

**Test.** `gossip.TestAMemberCannotPushMoreThanItsBudget`, `peer.TestAPeerThatIsLeftUnreadLosesNothingAndDelaysNobody`.
