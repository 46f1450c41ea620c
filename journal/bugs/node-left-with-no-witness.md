# Two removals left a node that was not alone with no witness

**Found by** absences-1 and hunches-8, on real processes. 0.5.0 does not have it.

**How it showed.** One of four members was cut off for 80 s, or was part-time and asleep. A steward removed two others. The node that was left acknowledged writes that nobody else stored.
After a snapshot, complete answers lacked a write and had a deleted record. A clone and its original both wrote, since neither needed a lease.

**Cause.** `chooseSuccessors` made up the least size only from the present witnesses, and took new ones only if they were fresh. The partings of the removed ones were consent enough for a set of none.

**Fix.** A node that gives up any witness fills the set to three, or to all the other voters, from the roster. One whose witnesses are all removed has no lease until it has proposed others, unless it is alone.

A set that only grows is not filled. Otherwise a founder would stop at the admission of a newcomer that has yet to start, and would go without its first witness until a second had started.

**Test.** The story `witnesses-outlast-removals`. The judge of the simulation checks every pledge that a process proposes and commits (`auditWitnesses`).

**Cost.** Such a node takes no write, and gives no confirmed answer, until the absent member returns or is removed too. A set that 0.6.0 has left too small grows only once another member runs.
