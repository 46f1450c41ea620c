# Admitting the next mirror stopped writes if the old one had just gone silent

**Found by** the independent tester of the fixes to hosted mirrors (hands-4).

**How it showed.** The old mirror was paused up to 2 s before `admit-mirror`. No write was taken until `mirror use`. After a pause of 6 s writes went on.

**Cause.** The node [closed its register](next-mirror-stopped-writes.md) if that mirror had a straight link, and a silent link counts until it times out.

**Fix.** The node ships each new roster to its mirror. The link now counts only once the mirror has confirmed that.

**What failed.** Waiting for any message of the mirror's register. A mirror that the roster has dropped sends none, so the register stayed open beside a healthy one.

**Cost.** The register closes one round trip later. A mirror that goes away after it has confirmed the roster still stops writes until `mirror use`.

**Tests.** `sim.TestWritesGoOnIfTheNextMirrorIsAdmittedAsTheOldOneGoesSilent`, and `sim.TestARegisterClosesSoonIfTheRosterDropsAMirrorThatRuns` for what failed.
