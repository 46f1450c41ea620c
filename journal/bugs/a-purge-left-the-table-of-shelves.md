# A purge left ids and names in the table of the shelves

**Found by** the independent testers of shelves (shelves-8) and of the operator's tools (tools-6).

**How it showed.** After `purge`, the `.shelved` file had a deleted record's id and the name of its property.

**Cause.** The head was purged before the shelves, and nothing saved its table again.

**Fix.** Each machine replaces its logs and that file once a purge of the shelves has ended. The command waits for that.

**Cost.** One flush, then and after each later start.

**Test.** `shelver.TestAPurgeOfTheShelvesLeavesNoAccountOfTheirOldSegments`.

**Not chosen.** Purging the head last would let one shelf that is down hold it up, and would not outlast an interrupted command.
