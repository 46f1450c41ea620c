# A restart proposed dead members as witnesses

**Found by** absences-2, on real processes. It loses nothing.

**How it showed.** Two of five nodes were off, and their mirrors led. A third restarted, and then never answered or wrote.

**Cause.** A leading mirror keeps its member fresh, and just after a start no link is known to be down. The node asked only its old witnesses before it proposed a set that needed one of the dead. A pending pledge cannot be withdrawn.

**Fix.** A node proposes a set only once a write quorum of that set have echoed since it chose them (`chooser.answered`). That covers every reason for which a member can seem to run, so manifests that a mirror signed need no rule of their own.

**Test.** `witness.TestNoSetIsProposedBeforeAWriteQuorumOfItHaveEchoed`.

**Cost.** One small message to each new witness, in the round trip in which the old ones are asked.
