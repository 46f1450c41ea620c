# A founder that was refilled from its mirror took itself to be alone

**Found by** the independent tester of leads (leads-1).

**How it showed.** The manual says to save `roster.pem` once. A founder that was set up again from it, at a new address, copied its records from the mirror, and answered `complete` without the later members.

**Cause.** The mirror named its later roster in its welcome, and the node's restorer dropped that. A roster of one has nobody else to ask.

**Fix.** The welcome to a restorer holds the mirror's roster, and the node stores the steps that it lacks before it opens. They are signed, so it does not matter who brings them.
A takeover by new stewards still needs the operator's file, and the node says so. A mirror of the last release sends only a version. If that is later, a node of one or two members waits for the file.

**Cost.** One roster file at each start of a node with a mirror.

**Test.** The story `mirror-brings-the-roster`.
