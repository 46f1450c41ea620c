# Two hosts of many members that were cut apart took minutes to use relays

**Found by** the simulation of [jams](../jams.md) (K200).

**How it showed.** Their members missed each other for up to 7 minutes, although every other host reached both.

**Cause.** Each took the other for jammed. The streams to a jammed host are not written, so they did not break, and nothing was dialled.

**Fix.** After each test dial of a host that has answered nothing for 6 s, one of its members is called through a relay. If that is accepted promptly, all links to the host move to relays. A jammed host is no relay itself.

**Cost.** Up to six short messages for each test of a dead host. The first test comes within 6 s among 200 members, and within 30 s among 1,000.

**Test.** `simlink.TestTwoServersThatAreCutApartUseRelaysUntilTheCutHeals`.
