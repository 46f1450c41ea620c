# A proxy that adds no header opened a private node

**Found by** the reader who listed the known bugs (K147).

**How it showed.** Behind such a proxy, a node with no tokens let anyone search the whole alliance.

**Cause.** The proxy's requests have the same bytes as a local program's.

**Fix.** On Linux the node asks the kernel who owns the other end. It refuses a system account that holds an accepted connection, as a packaged proxy does while it serves a visitor. A nightly job under such an account has none, and passes.

**Cost.** One query of the kernel for each connection with no token to a private node, and `AF_NETLINK` in the service's unit. A local service that searches for clients of its own needs a token.

**Test.** `hiddentest.TestAServiceThatHasAClientNeedsATokenAtAPrivateNode`; `hiddentest.TestKnownReadsThatNeedNoTokenThroughAProxy` shows the rest.

**What remains.** A proxy that runs as root, as a person or as the node's user passes. The same rule would refuse root whenever anyone is logged in by SSH, and local clients must need no token. `Referer` and `Origin` were weighed: a visitor can leave them out. Refusing a token that came without TLS was weighed too: it has been seen by then, and a proxy that ends TLS on another machine looks the same.
