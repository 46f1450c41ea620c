# A short stall of a large alliance refuses broad searches (open)

**Found by** a review of the fault tests (E8). The test that a burst refuses nothing covered only a node's own waits, and a second test required a price where most members stall.

**How it shows.** Among 64 members or more, a lag of 60 ms at most of them for 0.2 s raises the price, and searches of many archives are refused until it has gone.

**Cause.** For those 0.2 s a burst and the start of an overload look the same, and the price must rise early in an overload.

**What failed.** We held the price at zero for its first 250 ms. No reply was late in `65`, `small crowd` or `crowd`. But `crowd` then had 895 good answers a second at the onset of four times its rate,
where it must have 908, and 96% at its passing rate. That was one run of each, and the plants of 1,000 were not tried.

A narrower form ignored only the first 250 ms of a median lag under 240 ms, and only with no price yet. Ten of the eleven plants under 1,000 members passed, `crowd` among them.
But `small crowd` had 2 late replies at the onset of four times its rate. A late reply breaks a promise, and a refusal does not, so we left it out.

A third form tells the two apart by arrivals (`experiments/admission/stall-allowance.patch`, on 8796f410). Lag goes unpriced for up to 600 ms, unless searches and asks come twice as fast as usual.
No simulated reply was late with it. But its gain is not shown, so it too is left out. Both columns have [the cap on old reports](../stale-readings.md).

| | Without | With |
| --- | --- | --- |
| `crowd` at 0.8 times its rate stalls for 0.2 s: searches lost of about 1,500 | 3 | 0 |
| At 0.6 times, for 0.4 s: of about 1,100 | 53 | 77 |
| `small crowd` leaps from 0.7 to 4 times its rate: slowest reply of each run, ms | 617 to 668 | 673 to 764 |
| 150 real nodes on 4 cores, at 400 a second, stopped for 0.2 s in every 3: `latest` good, in two runs | 92.6%, 95.8% | 75.9%, 99.1% |

The real runs began just after a restart, while keepers still fetched layers. The worse one with the allowance had a reply of 1,077 ms.

**Test.** `admission.TestABurstAtMostOfALargeAllianceRefusesNothing`, which is expected to fail.
