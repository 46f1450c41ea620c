# A copy of a machine behind NAT took its original's links

**Found by** [the check of links and tiers](../check-of-links-and-tiers.md).

**How it showed.** A copy exits once its original answers at the roster's address. With no address, both ran. Beside a node's copy, roughly a third of the searches that needed the archive were refused.
Beside a mirror's copy, every write took 3 s. No answer was wrong, and no write was lost when the node was then killed.

**Cause.** A new connection always replaced the old one, since it usually means a restart.

**Fix.** A node that is rivalled, lost or fenced, or a mirror that is not in step, says in its greeting that it defers. A member then keeps its connection to a process that cannot be dialled. A node keeps a mirror's connection that still pings.

**What failed.** At first members refused every process that deferred. The old copy of a moved mirror then never got the roster with the new address, and did not exit.

**Test.** `link.TestACopyThatDefersLeavesTheLinkToItsOriginal` and `mirror.TestACopyOfTheMirrorDoesNotTakeItsLink`.

## Open

The same check left these.

- A mirror's copy still does not exit. [A node's does](copy-behind-nat-took-over.md).
- After a member behind NAT restarts, others behind NAT miss it for about 5 s, and once did for 10 s while a relay was paused. Probably each first dials straight, which the router swallows for 4 s.
- Once, 3.8 s after a member that could be dialled was killed, a search for a word that it lacked was partial, though its manifest was fresh. It may be [the window after signing](../tiers.md#an-owner-that-dies-just-after-signing).
