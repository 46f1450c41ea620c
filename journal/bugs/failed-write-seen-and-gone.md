# With a mirror, a failed write shows in one read and not in the next

**Found by** us (N6), and seen in the independent record of a cluster under faults.

**How it showed.** The mirror hangs, a write gets a 503, and the node serves its record. The node then stops, and the mirror comes back and gives a 404. No acknowledged write is involved, and the contract allows it.
The same of a write that is in flight, with no fault, [is cured](reads-went-back.md).

**Cause.** The node applies a write before it ships it, and each machine answers from its own store.

**Fix.** [The register](../register.md): both machines hide a write until the witnesses have it. A mirror that is not paired needs [another cure](#a-mirror-that-is-not-paired), since none is possible between the two machines, while either answers without the other. Suppose the node has shipped a write and hears nothing, and that the mirror then goes down.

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

**Fix.** The third party after all, but by a pledge and not by the write's position. When a read waits for a write that an absent mirror lacks, the node makes a new pledge, and shows the write 3 s after that is committed.
Witnesses give no lease under an older pledge, and a mirror gets a pledge only after all earlier writes. Witnesses and mirrors of 0.3.0 do both already, so only the node needs this release.

That meets both objections. The witnesses never hear of the write, so a refill needs no `accept-loss`. And a write that no read has waited for silences nothing.

**Cost.** If such a mirror dies during a write, its archive is missing for about 3 s, or until a write quorum of witnesses answer. If the node then stops before they meet, the mirror does not answer.

| Also considered | |
| --- | --- |
| No search asks a mirror that is not paired | It would delete about 600 lines. But mirrors would stop answering for the whole upgrade, and each node would take no writes for 40 s |
| Choose upgraded witnesses, and so pair early | It needs six, and bunches them in the site that upgrades first |

**What failed.** At first the node did this under every pledge. In seed 289 of `TestUnpaired`, among two members, a clone then found a later pledge that was not `manifest`, and waited for `vouch`.
So under such a pledge the node makes no new one, and its reads wait until the mirror is back or dropped. The independent tester of clients' records had meanwhile shown the bug on real processes (record-7).

**What remains.** A write that only the node had goes with the node's disk, though a read has shown it. So does one that no witness had, if the mirror's folder goes back. A node of 0.3.0 has the whole bug.

**Test.** The story `mirror-lacks-a-write-that-was-shown`. The simulation's judge now holds every archive to reads that go forward, paired or not, unless one of its folders was replaced or copied, or its witnesses were reset.
