# A shelf with a slow disk spent all the hedges of a quiet archive

**Found by** a test of six shelves as real processes, one on a slow disk (waves-3).

**How it showed.** At one search a second, half were refused with no hedge. Every shelf showed as up.

**Cause.** The shelf answered pings, so each hedge cost savings, which only calls earn. An avoided shelf is tried once a second, which there was every search. With no savings a call waited until its deadline.

**Fix.** The savings now decide only how early a slow call is hedged. With none it is hedged after a quarter of its time, and the trial of an avoided shelf after 5 ms. Neither holds while most shelves say that they are behind, so an overload is not doubled. A head starts with full savings.

**Cost.** On shelves that are not behind, every call that is slow and has used a quarter of its time is made twice.

**Test.** `shelver.TestOneBadShelfOfTwoCopiesSpoilsNoSearch`. `shelver.TestHedgesDoNotDoubleTheCallsOfShelvesThatAreAllBehind` guards the limit.
