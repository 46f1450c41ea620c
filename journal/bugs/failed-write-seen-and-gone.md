# With a mirror, a failed write shows in one read and not in the next

**Found by** us (N6), and seen in the independent record of a cluster under faults.

**How it showed.** The mirror hangs, a write gets a 503, and the node serves its record. The node then stops, and the mirror comes back and gives a 404. No acknowledged write is involved, and the contract allows it.
The same of a write that is in flight, with no fault, [is cured](reads-went-back.md).

**Cause.** The node applies a write before it ships it, and each machine answers from its own store.

**Fix.** [The register](../register.md): both machines hide a write until the witnesses have it. A mirror that is not paired [still has the bug](#a-mirror-that-is-not-paired), since no cure is possible between the two machines, while either answers without the other. Suppose the node has shipped a write and hears nothing, and that the mirror then goes down.

- If only the receipt was lost, the mirror may have served the record. So the node must serve it too.
- If the write was lost, the node sees exactly the same, and so serves it. When the node is down and the mirror is back, the mirror sees what it would have if no write had been tried. It must answer, and has no such record.

Hiding the write at the node until the receipt comes only turns the first run into the failing one. Hiding it at the mirror until a second message moves the doubt to that message.

**What failed.** We built the cure that gives up one side: the node read nothing while its mirror was away and might lack a write. On real processes one failed write then made the whole archive missing until the mirror was back,
and the story `mirror-answers` failed. Any mirror that dies under a load does that. Refusing only the searches that the write touches needs the records that it replaced, which the store no longer has. So we took it out.

A third party could break the tie: the node would tell its witnesses of the write before serving it, and a mirror that lacks it would refuse. But then one failed write silences the mirror for as long as the node is down,
which [was itself a bug](failed-write-silenced-the-mirror.md), and a node that loses its disk could not be refilled without `accept-loss`. That gives up acknowledged data's protection for the sake of a write that nobody was promised.
Or both machines could hide a write until the witnesses have it, which needs a store that serves an earlier state, after a restart too. The register does that.

**Test.** `TestAFailedWriteThatWasReadStaysVisible` in `cmd/tidewater`, and the story `paired-reads-go-forward`.

## A mirror that is not paired

A pair stays so for as long as one witness runs 0.3.0, which is up to other organisations.

**Tried, and taken out.** The third party after all, but by a pledge and not by the write's position. When a read waits for a write that an absent mirror lacks, the node makes a new pledge, and shows the write 3 s after that is committed.
Witnesses give no lease under an older pledge, and a mirror gets a pledge only after all earlier writes. Witnesses and mirrors of 0.3.0 do both already, so only the node needs this release.

That meets both objections. The witnesses never hear of the write, so a refill needs no `accept-loss`. And a write that no read has waited for silences nothing.

**Cost.** If such a mirror dies during a write, its archive is missing for about 3 s, or until a write quorum of witnesses answer. If the node then stops before they meet, the mirror does not answer.

| Also considered | |
| --- | --- |
| No search asks a mirror that is not paired | It would delete about 600 lines. But mirrors would stop answering for the whole upgrade, and each node would take no writes for 40 s |
| Choose upgraded witnesses, and so pair early | It needs six, and bunches them in the site that upgrades first |

**What it left.** A write that only the node had goes with the node's disk, though a read has shown it. So does one that no witness had, if the mirror's folder goes back. A node of 0.3.0 has the whole bug.

**Why it was taken out.** Seed 289 of `TestUnpaired`. Among two members, a node was cloned, and the original then outdated its mirror by a new pledge. Once the original was killed, the clone found a pledge that its folder lacked.
That pledge was not `manifest`, so the clone waited for `vouch`, although no machine had been rolled back. Overlooking such a pledge would weaken the check for old copies.
The story `mirror-lacks-a-write-that-was-shown` went with the cure, and so did the judge's rule that reads go forward at every unpaired archive that has kept its disks.
