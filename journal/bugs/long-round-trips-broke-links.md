# Links broke once the round trip passed 1 s

**Found by** a test on real processes 1.4 s apart, with no loss.

**How it showed.** In a minute 16 links timed out, and 6 of 18 searches were refused. Half of one link's bytes were sent twice.

**Cause.** `TCP_RTO_MAX_MS` was 1,000, so that a connection would not sit out a long backoff after a partition. It caps the first timeout too. Every segment
was sent again before it could be acknowledged, a busy connection never left recovery, and `TCP_USER_TIMEOUT` ended it.

**Fix.** The cap follows the kernel's estimate: the next whole second above twice the smoothed round trip and its variation. It is read as a connection is made,
and twice a second while it sends. Near links keep 1 s. The same minute now has no break, and no refusal in 22 searches.

**What remains.** A connection is still dropped after 6 s without an acknowledgement, and a dial after 4 s. Round trips of several seconds do not work.

**Tests.** `peer.TestASendingLinkFitsItsResendLimitToTheRoundTrip`. Loopback has no delay, so only the test on real processes shows the break itself.
