# A merge can repeat a reset of witnesses

**Found by** the independent tester of stewards. **It is open.** It loses nothing, and gives no wrong answer.

**How it showed.** A node's witnesses were reset while it answered, and the step settled. It later went down, and a member came back with a stale step that the merge put first. The node spoiled every search, and came back pledging `anything` for good.

**Cause.** A reset is known by its number in the roster, which also draws the new witnesses and starts the numbers of the pledges. The merge raised that number, so it is a second reset, and of a node that was down.

**Why it stays.** Members of earlier releases number the steps that way, and all must draw the same witnesses. Nor may the node take its own disk's word that it never pledged `anything`: the witnesses that could show the disk to be old are the ones that the step replaces. No fix was built.

**Test.** `sim.TestKnownMergeThatRepeatsAReset`, which is expected to fail.
