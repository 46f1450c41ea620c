# A process voted before it knew that it was the only one, and current

**Found by** the independent testers of membership and of leads (members-3, members-8, leads-2, leads-3, leads-3b).

**How it showed.** A copy of a witness's folder that rightly stayed `recovering` still stored pledges, leased mirrors and ended merges. One from a clean stop sent receipts until
it heard of its original. A rolled-back witness leased a rolled-back mirror. Each gave `complete` answers that lacked an acknowledged write, or held a deleted record.

**Cause.** Quorums overlap in a member, and we took that for one process. Only the handler of addenda asked whether there might be two, and it took "no rival heard of yet" for "no rival".

**Fix.** `witness/key_voice.go` decides for every message. A process with a rival says nothing. One that does not know yet keeps claims and shows its stamps, so that a joint start has no deadlock, and counts toward nothing.
It votes once a read quorum of its own witnesses hold its claim. A testimony to a mirror is in doubt until the witness has caught up on that node.
The mark of an unsure echo is a field that earlier releases skip. They see `doubt`, and get no header or receipt from such a process.

**Cost.** A member that cannot pass its own start, or whose disk is old, no longer serves as a witness. Among three with one off, a restart of the second stops the third's writes until the first is back, or `vouch`.
A mirror whose node is down gets no lease from a restarted witness until that has merged.

**What failed.** Letting only processes that have passed their check take claims deadlocks a joint start. Letting only they store headers is sound, but each level of dependence multiplies the effect of members that are down, so the vote needs only the claim.

**Test.** The stories `copy-of-a-witness` and `mirror-old-beside-an-old-witness`.
