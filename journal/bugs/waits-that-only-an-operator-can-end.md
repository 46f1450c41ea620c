# Waits that only an operator can end (open)

**Found by** the developers and the independent testers of members and of the core. None gives a wrong answer. We looked for a cure of each, and found none that is safe.

## A paired node whose witnesses are reset or all removed (K179, K180)

The former witnesses are gone, and the mirror is away or has restarted. In one run the mirror never led. In the other it took a write with those witnesses, and is now cut off, or has gone back to a snapshot from before.
The node hears the same in both. A note on the mirror's disk of whether it has led goes back with that snapshot, so only a process that has run all along can tell. The second run has one old folder, which the quorums promise to bear.
With one witness the mirror cannot have led. But that witness may run on, unaware of its removal, and give the mirror a lease under which it answers without the node's next write.

**Test:** `sim.TestKnownIssues`.

## A refused write that turns up after a restore (K186)

[Its entry](refused-write-stops-a-clone.md) has the two runs. Telling the witnesses of a refusal does not help: a 503 says that the write may have happened, reads may have shown it, and the node can stop before it tells anyone.

**Test:** `sim.TestKnownIssues`.

## A merge that repeats a reset (K185)

A reset's place in the roster decides both the witnesses that it draws and the numbers of the pledges after it. A merge that moves the step therefore is a second reset, and a node that was down has [missed one](snapshot-across-a-stewards-step.md).
Naming a reset by its hash would cure it. But planners of 0.4.0 go by its place, and would hold the node to other witnesses than it has.
Asking the witnesses on its disk is not enough either. A snapshot cannot know whether the node ran under a partial merge, which put the step in a third place. So this needs a new kind of step, which we did not build.

**Test:** `sim.TestKnownMergeThatRepeatsAReset`.

## An unsigned word of a dropped admission (K151)

One faulty member can make a newcomer need `vouch`, by saying that an admission of its key was dropped. The steward's signature on that step would prove it, but 0.4.0 kept only the key.
So an honest member may have no proof, even after its upgrade, and sends the same bytes as the liar. It may also be the only one left that knows. If the newcomer ignored it, an empty disk could pass for one that had taken writes.

**Test:** `witness.TestKnownWordThatMakesANewNodeNeedVouch`.

## An unpaired mirror that missed a refused write (members-1b)

A node that is not paired stores a write before its mirror does. If the mirror then goes away, the node outdates it before any read shows the write. An answer from that mirror would now go back, so it must give none.
The only other choices are for the node to answer nothing while its mirror is away, or to keep the write pending. Pairing does the second, and an admitted mirror stays unpaired only until its witnesses have greeted its node.

**Test:** `sim.TestKnownOutages`.
