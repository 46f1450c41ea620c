# A start never met a mirror that only dials out

**Found by** two independent testers, of hosted mirrors and of the core (hosts-1 and 2, core-4).

**How it showed.** A restored node reopened every 2 s without end. `accept-loss`, which its messages suggested, then took effect beside a running mirror that had every write.

**Cause.** A start waited 2 s for the mirror, and both ways to one that cannot be dialled open only after 3 s.

**Fix.** A start that is there to refill, or to accept a loss, waits 15 s.

**Cost.** Such a start takes 13 s longer if the mirror is down.

**Test.** `TestRestoringBesideAMirrorThatCannotBeDialled` and `TestAcceptingALossBesideAMirrorThatCannotBeDialled` in `testing/recipes`.
