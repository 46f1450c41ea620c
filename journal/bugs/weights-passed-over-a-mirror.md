# Weights passed over an archive whose mirror answered

**Found by** a checker of recorded histories on real processes (ledger-1).

**How it showed.** Half a minute after a paired node had stopped, a complete page by relevance had other records, though nothing had been written.

**Cause.** The weigher left every silent member to the keepers, before it looked at the number of archives or at hidden records. An idle mirror sends no beat, so its archive is silent though it answers. Keepers' counts are rounded, lack hidden records and have deleted ones. A price of admission could also leave some of up to 32 archives to the keepers.

**Fix.** Silence no longer decides who is asked, and a price leaves at least 32 to be asked. Keepers still stand in for a member that fails or is late.

**Cost.** A search by relevance waits for the statistics of a silent member that is still connected, for up to a quarter of its deadline, until that member counts as down. In an overload it sends up to 32 requests for statistics, whatever the price.

**Test.** `planner.TestASilentMemberThatAnswersIsWeighedByItsOwnStatistics`, `planner.TestASilentMemberWithHiddenRecordsIsAskedInALargeAlliance` and `planner.TestAPriceLimitsTheRequestsForStatisticsButNotBelowTheFew`. The last replaces a test that required a price to limit 32 archives.
