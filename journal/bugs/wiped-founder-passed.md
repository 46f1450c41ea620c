# A wiped founder passed its check once its only witness was removed

**Found by** seed 3536 of `sim.TestClones`.

**How it showed.** A founder that began alone took a write that one witness stored. It was wiped, that witness was removed, and it became ready with an empty disk.

**Cause.** The rule for removed witnesses looks at those that the node's pledge names. An empty disk has the founder's first pledge, which names none, and the remaining members knew of no later one.

**Fix.** If neither the disk nor any member names a witness, and the roster has lost a member, the node waits for its mirror or for `vouch` (`witness/evidence.go`).

**Cost.** A founder that was down from when it was alone until after a removal needs `vouch` once.

**Test.** The story `unproven-wiped-founder`, and that seed.
