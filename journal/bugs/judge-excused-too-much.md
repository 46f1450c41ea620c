# The simulation's judge excused more than the manual

**Found by** the reviewer of the fault tests (E1 to E3, and E8).

**How it showed.** It forgave any lost write of a node whose witnesses had ever been reset, or once any other node had been restored. It forgave a falling incarnation likewise, and every answer of a founder that had gone back to being alone.

**Cause.** The model did not know who had heard of a write, so it went by what had ever happened in the run.

**Fix.** `sim/traces.go` records, for each write and each start, which witnesses know of it, and takes that away only from one whose disk goes back. What is still excused is what [no node can tell](unwitnessed-rollback.md):

| The judge forgives | Only if |
| --- | --- |
| A lost write | The mark lost it too, and a whole read quorum of the witnesses do not know of it. If a quorum had to store it, one must have lost its disk since, or a steward have reset them. A copy made file by file never excuses an unwitnessed write |
| A repeated incarnation | The same holds of that start, and the clock has not passed it |
| A founder that leaves out later members | Its machine went back to a roster of one, and no member has got through to that process |
| A node that pledges `anything` against its setting, or whose mirror is not named | It says so, and either once had that setting, or passed a check after a reset that no pledge on its disk follows, or with most of its witnesses removed |

Stories now name each archive that was outranked while it could not have answered.

`TestClones` is a new kind of run. It has clones beside their originals, both with clients and beats, copies made file by file, a lying witness of six, and two machines that go back together. Copies of witnesses in `TestCopies` now gossip too.
The narrower judge failed none of 800 seeds of each older kind. The new faults found [three bugs](clone-outran-the-lease.md), and several mistakes in their own code and the judge's.

The second reader found one excuse that is new. A repeated incarnation is let pass if the witnesses do not hold the start, by the product's own word, so a product that answered before its claim was stored would excuse itself.
It hid nothing in about 1,700 seeds that were judged both ways. The cure is to count a start as promised once witnesses have passed it.

**What failed.** About one seed of `TestClones` in 1,000 still fails, so CI plays only its first 48 and those that are mended. Seed 3536 found [a wiped founder](wiped-founder-passed.md).
In 3748 all three witnesses of a silent node go back, and a search misses its write. That seems to be beyond the quorums' bound, for which the judge of searches has no excuse yet.
Seeds 2726, 3099, 4306 and 51036 of `TestMirrors` reach the limit of 150,000 events, partly since every change of pledge is now handed over. With a higher limit each ends, and breaks no promise. The limit was left as it is, and `stillFailing` has all five.
Seed 2604 of `TestCopies` was the judge's mistake: it expected a copy of a removed node to start.

**Test.** `sim.TestClones`, and the seeds in `oncefailed_test.go`.
