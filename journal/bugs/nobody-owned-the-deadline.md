# Any slow step made a reply late

**Found by** reading the design, and shown on real processes (design-1 to 7, K366, K370).

**How it showed.** A detailed area, a stalled disk at a mirror, snippets, a roll call and a paused warden each held replies for 0.5 to 31 s. `Server-Timing` blamed the network for some of that.

**Cause.** The only timer was heard between the planner's steps.

**Fix.** [An alarm](../alarm.md) sends a true refusal on time.

**Cost.** A reply that would have begun 50 to 90 ms after its deadline is now a refusal, and its connection is closed.

**Still open.** Those searches, and the ones beside them, are refused where they could be answered.

**Test.** `api.TestAReplyLeavesWhateverItsHandlerWaitsFor`, `api.TestAWriteBehindARefusedSearchIsNotMade` and `api.TestAReplyIsNeverMixedWithItsStandby`, each with and without TLS.
