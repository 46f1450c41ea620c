# Admitting the next mirror stops writes if the old one has just gone silent (open)

**Found by** the independent tester of the fixes to hosted mirrors (hands-4).

**How it showed.** The old mirror was paused up to 2 s before `admit-mirror`. No write was taken until `mirror use`. After a pause of 6 s writes went on.

**Cause.** The node [closes its register](next-mirror-stopped-writes.md) if that mirror has a straight link, and a silent link counts until it times out.

**Not tried.** Closing only once the mirror has answered since the new roster.

**Test.** `bugs/run hands-4`.
