# Visitors read a node's metrics and the members' addresses

**Found by** the reader who listed the known bugs (K145).

**How it showed.** A public node, and any mirror, gave `/metrics` to all. That shows when hidden records are written. A public node also gave out `/roster` and its shelves' addresses.

**Cause.** They were guarded as searches are.

**Fix.** From another machine, or through a proxy, they need a token. At `/metrics`, a [proxy that adds no header](bare-proxy-opened-a-private-node.md) is told by its client on another machine. A monitor has local clients (numbers-7), and the account `prometheus` always passes.

**Cost.** A monitor or a steward on another machine needs a token. So does a local monitor under another system account, if it has clients elsewhere.

**Test.** `hiddentest.TestVisitorsOfAPublicNodeNeedATokenForMetricsAndAddresses`, `hiddentest.TestAServiceThatHasAVisitorNeedsATokenForMetrics`.

**What remains.** Such a proxy passes `/metrics` on if it has no system account of its own, or stands behind another on that machine. Versions of manifests, cursors and timing still show that an archive has had writes. Every reader needs those.
