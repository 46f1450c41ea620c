# A removed member searched through the mirror that it hosted

**Found by** the independent tester of hosted mirrors (hosts-5).

**How it showed.** After `steward remove`, the removed node's operator read a third archive's `members` record at that mirror.

**Cause.** The node ran its hosted mirrors whatever its roster said.

**Fix.** A node that knows of its removal stops them within 3 s, and starts none. The stewards' rules now include `remove-mirror`.

**Cost.** The guest loses its mirror at once.

**Test.** `hiddentest.TestARemovedMemberHostsNoMirror`.

**What is left.** The operator still has the mirror's key, and can run it by hand until `remove-mirror`. Ending that with the removal needs the host in the roster.
