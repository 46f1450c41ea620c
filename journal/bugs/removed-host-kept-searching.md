# A removed member searched through the mirror that it hosted

**Found by** the independent tester of hosted mirrors (hosts-5).

**How it showed.** After `steward remove`, the removed node's operator read a third archive's `members` record at that mirror.

**Cause.** The node ran its hosted mirrors whatever its roster said.

**Fix.** A node that knows of its removal stops them within 3 s, and starts none. Its operator still has their keys, so `steward remove` goes on to remove them from the roster.
A step has no room for another field that 0.4.0 would accept. So the stand-in address of a mirror that only dials out names its host's key. A card names the host too, and `admit-mirror` gives a mirror with a port that address first, in a step of its own.
One that was admitted otherwise is known by its host name.

**Cost.** The guest loses its mirror at once, and takes no writes until it has dropped it.

**Test.** `hiddentest.TestARemovedMemberHostsNoMirror`, `hiddentest.TestAHostedMirrorIsRemovedWithItsHost`, `hiddentest.TestAHostedMirrorUnderAnotherNameIsRemovedWithItsHost`.

**What is left.** No step shows the host of a mirror that was admitted under 0.4.0, with no address or under another host name. Only that host knows. `mirror host` renews such a card, which a steward then admits again.
