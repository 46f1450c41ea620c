# A short stall of a large alliance refuses broad searches (open)

**Found by** a review of the fault tests (E8). The test that a burst refuses nothing covered only a node's own waits, and a second test required a price where most members stall.

**How it shows.** Among 64 members or more, a lag of 60 ms at most of them for 0.2 s raises the price, and searches of many archives are refused until it has gone.

**Cause.** For those 0.2 s a burst and the start of an overload look the same, and the price must rise early in an overload.

**What failed.** We held the price at zero for its first 250 ms. No reply was late in `65`, `small crowd` or `crowd`. But `crowd` then had 895 good answers a second at the onset of four times its rate,
where it must have 908, and 96% at its passing rate. That was one run of each, and the plants of 1,000 were not tried.

A narrower form ignored only the first 250 ms of a median lag under 240 ms, and only with no price yet. Ten of the eleven plants under 1,000 members passed, `crowd` among them.
But `small crowd` had 2 late replies at the onset of four times its rate. A late reply breaks a promise, and a refusal does not, so we left it out.

**Test.** `admission.TestABurstAtMostOfALargeAllianceRefusesNothing`, which is expected to fail.
