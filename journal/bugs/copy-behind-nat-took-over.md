# A copy of a node behind NAT advised `accept-loss`, and then took over

**Found by** the check of links (K187), and shown again on real processes (seeds-17).

**How it showed.** The copy ran on beside its original. After `accept-loss` it fenced that, and acknowledged writes were lost.

**Cause.** Members declined the copy without saying why, and a copy that was to accept a loss did not defer.

**Fix.** A member says that it is linked to another process. A node exits once two members have said so for 15 s. A node with a pending `accept-loss` defers even to a process that can be dialled.

**Cost.** Such a start waits up to 6 s for the links of a process that died without closing them. The members need this release.

**Test.** `link.TestACopyThatYieldsIsToldOfItsOriginal` and `node.TestACopyExitsOnlyOnceTwoMembersKeepDecliningIt`.
