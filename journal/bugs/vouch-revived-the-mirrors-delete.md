# `vouch` at a paired node brought a deleted record back

**Found by** the check of fail-over (K112), and shown again on real processes (seeds-9).

**How it showed.** A node that was cut off gave complete answers with a record that its mirror had deleted.

**Cause.** `vouch` stood in for the register's lease, although an operator who is cut off cannot know what the mirror has done.

**Fix.** It gives no lease. After a reset or a removal of the witnesses, it counts only beside the promise of a connected mirror, or once the mirror is dropped.

**Cost.** A paired node that is cut off cannot be made to answer. `export --dir` still reads it. Dropping the mirror and vouching, after such a reset, still gives up what the mirror took alone.

**Test.** The story `paired-operators-word`.
