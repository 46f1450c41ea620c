# Sets of witnesses shrank to two, and sets of three bore no liar

**Found by** absences-3 and 3b on real processes, and K304 by argument. 0.5.0 has neither.

**How it showed.** One of four members was off for 80 s. After a reboot of all, with another off, none started. With that other off, one more reboot spoiled every search.
And where a set had shrunk from four to three, a lying witness could hide a write that a second had missed, while the third was silent. The answer was complete.

**Cause.** A start needs both of two witnesses, and a rebooted one of two cannot catch up. Quorums of two among three share only one witness.

**Fix.** No set shrinks below three (`rules.LeastWitnesses`). A planner needs all of a set of three, if the owner knew of five voters or more.

| Option | Outcome |
| --- | --- |
| Never shrink below four | It bears all that 0.5.0 did. But two of five that go off in turn then stop the other three, which is plain use |
| Also need all three for a start | One member that is off then stops the starts of the rest again |
| Need all three in planners only | Chosen |

**Test.** The story `witnesses-after-a-shrink`.

**Cost.** Members that go off in turn stop the rest once fewer than three are left. The last two used to write, though they could not start or rule a member out.
A silent member whose set had shrunk to three is not ruled out while one of those is off.

**What stays.** In such a set a liar is not borne beside an old folder or a clone, as it was among the four of 0.5.0. Planners of 0.6.0 go by two of three.
