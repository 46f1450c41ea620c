# After a pause or congestion, an archive dropped its replies for good

**Found by** the independent tester of links (links-1).

**How it showed.** After three seconds of congestion, four of eleven members got a 503 for every page of 200 from one archive.

**Cause.** A replier took its own reading of the round trip off each request's time. Only its own requests renewed that reading.
A member that woke from a long pause also said that it had held a ping for 6 s, and the rest counted as the way.

**Fix.** A reading that is over 2 s old drops no reply: the connection's least round trip counts in its place. A hold of 6 s gives no reading.
A link whose round trip is well over its least, or over 400 ms, pings until that changes. Having the asker subtract the round trip would have left askers of 0.4.0 out.

Three more verdicts could outlast their cause:

| Verdict | Now |
| --- | --- |
| The peer halts, and its notice of recovery left this link out | The link pings, and the answer brings the notice |
| The peer's uplink is poor | The peer tells all whom it had told so, on the stream, once it is not |
| This machine's own low rate, if most of its traffic is replies that the rate drops | Each such drop doubles a rate that no sounding has tested for 10 s |

**Cost.** A link in doubt pings every 4 to 8 s, or every 2 to 4 minutes among 1,000. That is for good on a geostationary line.

**Tests.** `review_test.go` and `gauge_test.go` in package `link`.

**What failed.** Pinging every peer with a poor rate left timers on idle links, since an idle machine keeps its measured rate. It still does, until it has something to send.
