# One member elsewhere got a whole server's searches refused

**Found by** the independent tester of the fixes to disks and clocks (wardens-4, wardens-5). [An earlier fix](stopped-clocks-kept-beats-young.md) caused it.

**How it showed.** Several members shared a server, and one ran elsewhere. With its clock two minutes ahead, they took each other for silent. When it stopped, they refused to search each other for 27 s.

**Cause.** The guard against stopped clocks judged every beat by another machine's date, even those of members whose clocks stop with the planner's.

**Fix.** A member whose machines all have the planner's host is beside it. No single other clock ages its beat. A search proves the age of those beats by any member's date, and that of the others as before.
It takes back only the verdicts, and the confirmations of the roster, that it could not prove.

**Cost.** One more ask for the date in a search that hears only a fast clock, or none.

**Considered, and left out.** Trusting such beats with no date at all. Several machines can share one address, and a hypervisor may stop just one.

**What remains.** The last member elsewhere is itself missing for up to 29 s after it stops, since it may have written while the server stood still.
Between two machines, a slow clock on one holds up the other's embargoes, and that archive goes missing: it reads just what it would if its own were fast.

**Test.** `sim/server_test.go`. The script `two-machines-slow-clock` has the slow clock.
