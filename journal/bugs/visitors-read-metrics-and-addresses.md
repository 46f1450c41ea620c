# Visitors read a node's metrics and the members' addresses

**Found by** the reader who listed the known bugs (K145).

**How it showed.** A public node, and any mirror, gave `/metrics` to all. That shows when hidden records are written. A public node also gave out `/roster` and its shelves' addresses.

**Cause.** They were guarded as searches are.

**Fix.** From another machine, or through a proxy, they need a token.

**Cost.** A monitor or a steward on another machine needs a token.

**Test.** `hiddentest.TestVisitorsOfAPublicNodeNeedATokenForMetricsAndAddresses`.

**What remains.** A proxy that adds no header passes `/metrics` on, since Prometheus on the same machine looks the same (numbers-7). Versions of manifests, cursors and timing still show that an archive has had writes. Every reader needs those.
