# One machine's clock had two says, and ended an embargo

**Found by** the independent tester of hosted mirrors under load (hosted-1, hosted-2). Release 0.4.0 has both.

**How it showed.** A clock jumped an hour, and a reader with no token got a record 59 minutes early. In one case two of three members were outbound-only on that machine. In the other it hosted a mirror that led.

**Cause.** The rule took a missing address to be empty, but the roster has a placeholder that differs for each machine. Its tests used only real addresses. A hosted mirror's placeholder also counted as a host of its own.

**Fix.** One function names the machine at an address. A hosted mirror is on its host's, and all with no address are on one. Embargoes, shelves and the planner's proof of the date all go by that.

In the simulation, two members with no address that stood still together also confirmed each other's date, and called an answer complete that lacked a record. That is cured by the same rule.

**Cost.** Members with no address have one say between them, as the manual said. A planner with no address needs a date from a member that has one, which can take one more request.
The independent tester of these fixes showed two outages, each where only one running member has an address. We kept the fix, since the old bugs were a leak and a wrong answer.

- If that member's clock is fast, searches at the others are refused until its date has become their floor (clocks-1). They cannot tell it from having stood still together.
- One wrong clock makes sound archives with embargoes missing (clocks-2), as on two machines. It can be that of any member with no address, since the first that was heard speaks for all.

**Test.** `roster.TestMembersWithNoAddressMayShareAClock`, `roster.TestAHostedMirrorHasItsHostsClock` and `sim.TestMembersWithNoAddressWhoseClocksStoodStillRuleNoWriterOut`.
Two are expected to fail: `sim.TestKnownFastClockAtTheOnlyAddressGetsSearchesRefused` and `gossip.TestKnownWrongClockThatSpeaksForAllWithNoAddress`.
