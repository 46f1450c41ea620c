# A slow name server kept every link down

**Found by** a test on real processes, with two name servers of which the first was silent.

**How it showed.** No link came up in 65 s, though other programs connected in 5 s. A node that knew its mirror by name took no write after a restart.

**Cause.** `net.Dialer.Timeout` covers the lookup. It was 4 s for members, 5 s for the mirror and 1 s for the look for a twin, and a resolver gives each
silent server 5 s, starting again at the first with each lookup. A longer timeout would only have moved the limit.

**Fix.** All three use `transport/dial`, where only the resolver bounds a lookup. A name's last addresses are used if a new lookup takes over 250 ms,
since a mirror's link has many connections and is probed several times a second when quiet.

The first fix made a start wait for the lookup of its own name, with its ports closed: 5 s here, and 10 s a server when all are down. A start now waits 1 s.
If that was too short, the look for a twin is made as the node runs, and no member is dialled before it.

**What remains.** After a name has moved, and while its name servers are slow, one dial goes to the old address.

**Tests.** `dial`'s, `peer.TestLinksComeUpBehindASlowNameServer` and `TestACopyBehindASlowNameServerStartsButStopsBeforeItDials`.
