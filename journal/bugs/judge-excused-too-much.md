# The simulation's judge excused more than the manual

**Found by** the reviewer of the fault tests (E1 to E3, and E8).

**How it showed.** It forgave any lost write of a node whose witnesses had ever been reset, or once any other node had been restored. It forgave a falling incarnation likewise, and every answer of a founder that had gone back to being alone.

**Cause.** The model did not know who had heard of a write, so it went by what had ever happened in the run.

**Fix.** `sim/traces.go` records, for each write and each start, which witnesses know of it, and takes that away only from one whose disk goes back.
A quorum is held to each write under the setting `manifest`, and to each start that no operator vouched for. So is any witness that no fault has touched for 15 s (`sim/outages.go`).
What the witnesses say that they hold can only add to those. What is still excused is what [no node can tell](unwitnessed-rollback.md):

| The judge forgives | Only if |
| --- | --- |
| A lost write | The mark lost it too, and a whole read quorum of the witnesses may lack it. If a quorum had to store it, one must have gone back since, or a steward have reset them. A copy made file by file never excuses an unwitnessed write |
| A repeated incarnation | The same holds of that start, and the clock has not passed it |
| A search that rules out a silent node for a write | [The bound](bare-quorum.md) is passed for a witnessed write: two folders among the node and its witnesses are old at one time, and an old witness can have merged from a read quorum that lack the write and cannot know it. A fault has kept the node from the planner |
| A founder that leaves out later members | Its machine went back to a roster of one, no member has got through to that process, and faults have kept each away. If it is a clone, the judge then ends its original, since it cannot follow two histories |
| A node that pledges `anything` against its setting, or whose mirror is not named | It says so, and either once had that setting, or passed a check with most of its witnesses removed, or after a reset under which its disk had had no time to pledge |
| A restored node that reports a loss | It lacks a write that it took since its last `accept-loss`, or its data went back to before that, since only the data records what was given up. Or it lacks the empty batch by which a 404 outnumbered a write that may have failed |
| A clone that reports a loss, or a newer process | It lacks a write that its original took, or that original has run beside this process |

Stories now name each archive that was outranked while it could not have answered.

`TestClones` is a new kind of run. It has clones beside their originals, both with clients and beats, copies made file by file, a lying witness of six, and two machines that go back together. Copies of witnesses in `TestCopies` now gossip too.
The narrower judge failed none of 800 seeds of each older kind. The new faults found [three bugs](clone-outran-the-lease.md), and several mistakes in their own code and the judge's.

**What failed.** A second reader found that the first version of this had new excuses. It asked the witnesses who held a start, so a product that answered before its claim was stored would have excused itself.
A witness whose disk had ever failed lost all that it had learnt, and a node that was once cloned could report any loss. None had hidden anything in about 1,700 seeds.

Our first excuse for searches was too wide as well. A third reader had it pass forged answers in eight stories within the bound, mostly since a witness stayed old for ever. Those are now in `sim/bound_test.go`.

The judge still reads from a node who its witnesses are, and which roster it has. Those are the node's to choose, and the healing checks both.
To try the rule of 15 s, we made each witness that it wrongly held to a write a failure. In 2,800 seeds that showed two that needed more than our first guess of 12 s, and [a bug](overtaken-receipt.md).

Seed 3536 of `TestClones` found [a wiped founder](wiped-founder-passed.md), and 1000056 [a copy that passed](copy-after-a-change-of-pledge.md). In 3748 a write missed one of three witnesses and both others went back, which is beyond the bound.
Seeds 1032561 of `TestSeeds`, 2604 of `TestCopies`, 33, 1004560, 1004976 and 1021938 of `TestForks`, 405 of `TestMirrors` and 1713 and 1005680 of `TestClones` were the judge's mistakes. In 1713 it took the original of a removed node for a member. In 640, 1417 and 3633 of `TestForks`, and 455 of `TestClones`, it did not know that a 404 can take a sequence number. In 6112 of `TestSeeds` it then let such a number stand for an accepted loss that the data lacked.

**Test.** `sim/judge_test.go`, `sim.TestClones`, and the seeds in `oncefailed_test.go`.
