# What the quorums cannot bear

Each of these has two runs that look the same to the nodes that must decide. None is fixed.

## Three of six witnesses down (K22, K170)

**Found by** the developers, in a draw of 20 dead among 1,000. **Test:** `bugs/run three-witnesses-down`.

Suppose that a node writes with w of n witnesses off, is judged with r off, and bears f old or lying ones. The write can miss w, the reader can miss r others, and f more can hide it. So n > w + r + f.
The manual promises r = 2, and one liar. Seven members have at most six witnesses, so w is at most 2.

These are the two runs. In the first, witnesses 4 to 6 are cut off, and the node acknowledges a write on 1 to 3. The node, 1 and 2 then stop, the cut heals, and 3 lies. In the second there was no write, and nobody lies.
Witnesses 3 to 6 say the same in both. In the second they must let the node start, and let a planner judge it. So in the first a snapshot of the node passes for current, and a search is complete without the write.
A new pledge is such a write, so the node cannot replace its witnesses, or do with fewer. Nor does a majority of the members help: the node and 1 to 3 are one, and so are 3 to 6.

| Way round | Why not |
| --- | --- |
| Write on three | We tried it in the model. Its case `fault: three of six` hides a write within 44 states |
| Also read from five | Then two off stop a start, and spoil searches for a silent node, which is far more common. And planners of 0.4.0 read from four |
| Eight witnesses, from nine members on | Four down would then do the same. Release 0.4.0 refuses a manifest that names more than six. Not built |
| Most members of a large alliance overrule the witnesses | Each planner, each start and each witness would have to ask most members too. Those of 0.4.0 do not, and would rule the node out wrongly. Not built |

So seven or eight members have no safe cure. A larger alliance could have one of the last two once no member runs 0.4.0. A steward's `reset-witnesses` is the last, by a rule that every release knows.

## Two down of four silence the other two

**Found by** the developers, as the cost of the [lease on a node's own reads](clone-and-original.md).

Members a and b hear nothing from c and d. In one run those are dead. In the other they are cut off with a clone of a, which looks like a reboot. The three are a sound alliance with one member off, so the clone must take writes.
If a went on reading, it would return records that the clone has deleted. In general, a lease from l witnesses and a takeover with t need l + t > n. So a lease from one of three would need all three for any start after a loss of power,
and one member that is off would then stop writes. Removing the dead, or `vouch`, ends it.

## The mirror of one of two members

**Found by** the independent testers of the core and of the operator's tools. **Test:** `sim.TestKnownIssues`.

Node a stops, and 10 s later its mirror stops answering. Its only witness b has lost its own lease, which only a can give. The same befalls four members with another off.

In one run a is dead. In the other, the machine that holds b and the mirror is cut off and a clone of it is started, which a takes for a reboot. Then a acknowledges a delete.
The first b and the first mirror see the same silence in both, and in the second the mirror would return the record to b's clients. Among two members, the partner's machine is the likely place for a mirror.
On paper we tried counting a lapsed witness for a mirror that has run without a break, and only from the process that last gave it a lease. That covers a clone of either, but not of both. For both, a would need its operator after every loss of power there.
`vouch` at b lets the mirror answer again.

## Writes while one machine of a pair is away (K176)

**Found by** the developers of the register. **Test:** `sim.TestKnownOutages`, and `register.TestWitnessesKeepSealedEntriesUpToTheirLimitForTheOtherMachine`.

A mirrored archive promises that no one lost disk costs an acknowledged write. While a machine is away, the witnesses have the only other copy. Their room is finite and the absence need not be, so some write must be refused.
Dropping the absent mirror unaided would acknowledge writes that one disk holds, and a mirror that is not paired has no witnesses to stand in at all. Either loses writes if the node's disk then fails, so only an operator may choose it.

That shows that there must be a limit, and not that it must be 64 MiB. More would need both machines and the witnesses to keep the backlog on disk only, and we did not build that.
The 1 MiB for one write is a choice too. The leader sends the entry six times, a receipt counts for 3 s, and all later writes wait behind it. The refusal gives `max_bytes`, which the commands follow.

## A restart among three, while another member's node is down (K178)

**Found by** the developers of the register. **Test:** `sim.TestKnownOutages`.

Two witnesses bear one off for a write, so b's last write may rest on a alone. Node a stops, and b restarts. In one run b's disk is sound. In the other it is a snapshot from before that write. Both b and c read the same, so b must wait for a.
The mirror of a cannot speak for it, since it lacks what a stored as a witness. If a confirmed others' writes only once its mirror had them, each mirror that is away would cost a witness.
The third member then has no witness to renew its lease, and stops too. `vouch` at b restores both, but not a's mirror: the independent tester of labels showed that (labels-2).
The joint restart amid a swap of an archive's machines cannot happen, since they never swap.

## A write in doubt when its site is cut off (K174)

**Found by** the run of [a lost site](../lost-site.md). **Test:** `sim.TestKnownOutages`.

The mirror and four witnesses hold an entry, and hear nothing from the node and the other two. In one run the node has acknowledged it, so no answer may lack it.
In the other the node lost power before its own sync, and two of the four later go back to snapshots. The node then hears four that lack the entry, and drops it, so no answer may have shown it.
One more message would tell the mirror of the node's sync. But the cut can fall just before that message too, unless the acknowledgement waits a second round trip.

## A takeover brings removed members back (X11)

**Found by** comparing the manual's promises.

A takeover drops the steps that the new stewards' file lacks. A removal signed by a thief and one signed by the steward are the same bytes, and the first must be undone, or a thief could bar every member for good.
So the operators choose, by the file that they accept. No step that follows a removal can admit that key, and the manual now says to remove again before the file is handed out. **Test:** `TestANewStewardTakesOverFromALeakedKey`.
