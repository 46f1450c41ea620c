# Witnesses that outlast an evening

**Status: current.** It has had fewer seeds than a change of protocol should. So far none has failed: 200 each of `TestSeeds` and `TestForks`, 100 each of `TestMirrors`, `TestCopies`, `TestClones`, `TestMixed` and `TestUnpaired`, and 60 of `TestEvenings`.
The other four kinds have had four each. All of that was before busy nodes signed every 20 s. On real processes, three of five answered 135 of 135 searches and took as many writes, after the other two had gone off 90 s apart.

## The problem

A node writes only while a write quorum of its witnesses run. Three things took that quorum from nodes that were themselves sound.

1. Where no other member could replace a silent witness, it stayed in the set. Among five, one off left no slack, and a second stopped the other three, however much later it went.
2. Witnesses were spread over machines, and over sites of 15 ms. A coast is larger than that, and often had three of six.
3. An office that is switched off each night was as likely a witness as a server.

## Shrinking

The set now shrinks by the same handover that replaces a witness, and grows again as members return. `experiments/restarts`, a model of one archive with clones, rollbacks and up to four witnesses, finds that safe once the [lease comes from both sets](bugs/lease-amid-a-change.md).

| Option | Outcome |
| --- | --- |
| Drop every silent witness, down to two | Six became five with one off, though they could bear another loss, and no longer bore a second old folder. A node that had itself been cut off came back, and at once proposed a set of two, chosen while it heard nobody. `sim.TestANodeThatReturnsFromALongCutStaysRuledOut` caught that |
| Shrink only when one more loss would stop writes, and not within 30 s of lacking a write quorum | Chosen |
| Keep bearing a liar among three witnesses, by a read quorum of three | Not built. Planners of 0.5.0 take the quorum from the size of the set |

**The cost.** Three witnesses do not bear a liar, if a write has missed one of them. So that promise now counts the members that run. Members that go off within about 70 s of each other still stop the rest.

The usual seeds last too short a time to shrink a set. `seeds.TestEvenings` first switches members off in turn, requires that the others answer and write, and then plays the faults of six other kinds.

Sets [no longer shrink to two](bugs/sets-shrank-too-far.md), and planners now read all of a set of three.

## Regions, and members that stay on

Both are costs in the choice of witnesses, on which no safety rests.

- **A region is a setting,** and travels in the high half of the number that names a site. A field of the card would have needed a steward for each member, and a step that 0.5.0 cannot read.
- **A member stays on if its process is a day old.** An incarnation is the tick of its start, so every manifest already tells that. Counting absences would have needed a file, and a first night. Two recent witnesses cost nothing, so one restart moves no witness.

| In the simulation, 15 s after the crash | Nodes that take no write, before | After |
| --- | --- | --- |
| One of four regions, among 16 members | 1 of 12 | 0 |
| Eight offices at once, beside five servers | 5 of 5 | 0 |

Each is one seed. With four servers the offices still stop them, unless they are [part-time](part-time.md). A laptop that sleeps, and never restarts, passes for a server.
A search, or a start, still needs half of the roster.
