# `vouch` did not help a node that had replaced its mirror and lost its witnesses

**Found by** a fresh seed, `TestCopies` 20270109026. The fault is older than the changes that shifted that seed's history: the directed test fails at 8a76b879 too.

**How it showed.** A node was given a new mirror, and its last witness was removed before the former mirror's register had closed. It asked for `vouch`. After that it claimed the lead and lost it every 2 s, took no write, and reported no problem.

**Cause.** With no witness left, the other machine stands in for them, unless the operator has dropped it. The new mirror gave its promise, so each claim won. But it takes no tail of a register that names another machine, so no round was committed.

**Fix.** After the operator's word, a round needs no receipt from a mirror that is not the register's own. The claim still needs that mirror's promise, so it must be connected.

**Cost.** As with a dropped mirror: writes that the former one took alone are lost if the operator vouches.

**Tests.** `sim.TestVouchCountsOnceTheMirrorIsReplaced`, which also requires the wait before `vouch`, and the seed.
