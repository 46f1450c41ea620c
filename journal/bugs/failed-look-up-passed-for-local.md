# A failed look-up passed for a local program, and each look-up walked every socket

**Found by** a real nginx beside other connections (hunches-1), and by timing a node beside 360,000 sockets (edge-3).

**How it showed.** 27 to 60 of 200 visitors got a private node's records. A search with no token took 160 to 410 ms.

**Cause.** The library asks the kernel for all sockets, filtered by ports alone, and returns the first. A closed one has the user 0, and three give an error. Both counted as "no proxy".

**Fix.** The node asks for the one socket by its addresses. A request is local only if the kernel names an open socket's account. `nobody` and systemd's dynamic users count as services too.
A service's clients are looked for at each request, since a proxy may open its connection before it has any.

**Cost.** Where the kernel or a sandbox forbids `sock_diag`, a private node needs a token from every client. A system account with no token still pays one walk of the machine's open connections for each request.
Refusing all such accounts would end that, but the manual promises that a nightly job needs no token.

**Test.** `socket.TestASenderIsKnownAmongConnectionsWithItsPorts`. [What remains](bare-proxy-opened-a-private-node.md) is unchanged.
