# A wiped founder passed its check once its only witness was removed

**Found by** seed 3536 of `sim.TestClones`.

**How it showed.** A founder that began alone took a write that one witness stored. It was wiped, that witness was removed, and it became ready with an empty disk.

**Cause.** The rule for removed witnesses looks at those that the node's pledge names. An empty disk has the founder's first pledge, which names none, and the remaining members knew of no later one.

**Fix.** If the folder has never run, no member names a witness, and the roster has lost a member, the node waits for its mirror or for `vouch` (`witness/check_evidence.go`).

**Cost.** A lone founder whose first start comes after a removal needs `vouch`.

**What failed.** At first the rule took any folder that named no witness. The tester of the fixes to members showed that a node left alone by a removal then needed `vouch` at every start.

**Test.** The story `unproven-wiped-founder`, and that seed.
