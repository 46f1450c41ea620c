# Shipping to a mirror looped without end

**Found by** us, in a seed that took 82 GB.

**How it showed.** One step of a node queued messages until memory ran out.

**Cause.** A session starts from the mirror's last write, and compares that with the node's whole log, pending entries too. A round goes only to what the node shows.
If the mirror was beyond that, the two never came level, so round followed round. Each was empty, so the window of bytes never filled.
The earlier guard covered a mirror that is behind, which cannot stall, and missed this case.

**Fix.** A round that neither ships anything nor ends level ends the session. The node dials again.

**Cost.** None.

**Not shown.** We found this by reading. The seed was not found again, so we have no history that leads there.

**Test.** `mirror.TestShippingEndsIfTheMirrorHasMoreThanTheNodeShows`, which sets that state up and loops without the fix.
