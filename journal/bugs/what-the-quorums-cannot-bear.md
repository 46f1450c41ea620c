# What the quorums cannot bear

Each of these has two runs that look the same to the nodes that must decide. None is fixed.

## Three of six witnesses down (K22)

**Found by** the developers, in a draw of 20 dead among 1,000. **Test:** `bugs/run three-witnesses-down`.

Suppose that a node writes with w of n witnesses off, is judged with r off, and bears f old or lying ones. The write can miss w, the reader can miss r others, and f more can hide it. So n > w + r + f.
With six, a write on three witnesses and a reading from the other three share nobody. The node that sees three fall silent cannot tell them dead from cut off, with a planner on their side. Nor can it replace them, since a new pledge is such a write.

| Way round | Why not |
| --- | --- |
| Write on three, and read from five | Then two off stop a start, and spoil searches for a silent node. That is far more common |
| Eight witnesses | Both released builds refuse a list of more than six |
| More than half of all members overrule the witnesses | A planner must then look for that in every manifest. Released ones do not, and would rule the node out wrongly |

A steward's `reset-witnesses` is the last of these, by a rule that every release knows.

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

## A takeover brings removed members back (X11)

**Found by** comparing the manual's promises.

A takeover drops the steps that the new stewards' file lacks. A removal signed by a thief and one signed by the steward are the same bytes, and the first must be undone, or a thief could bar every member for good.
So the operators choose, by the file that they accept. No step that follows a removal can admit that key, and the manual now says to remove again before the file is handed out. **Test:** `TestANewStewardTakesOverFromALeakedKey`.
