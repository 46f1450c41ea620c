# One machine's clock had two says, and ended an embargo

**Found by** the independent tester of hosted mirrors under load (hosted-1, hosted-2). Release 0.4.0 has both.

**How it showed.** A clock jumped an hour, and a reader with no token got a record 59 minutes early. In one case two of three members were outbound-only on that machine. In the other it hosted a mirror that led.

**Cause.** The rule took a missing address to be empty, but the roster has a placeholder that differs for each machine. Its tests used only real addresses. A hosted mirror's placeholder also counted as a host of its own.

**Fix.** One function names the machine at an address. A hosted mirror is on its host's, and all with no address are on one. Embargoes, shelves and the planner's proof of the date all go by that.

**Cost.** Members with no address have one say between them, as the manual said. Beside a single member with an address, the known issue of two machines and a slow clock now holds.
A planner with no address needs a date from a member that has one, which can take one more request.

**Test.** `roster.TestMembersWithNoAddressMayShareAClock`, `roster.TestAHostedMirrorHasItsHostsClock`.
