# Commands with two addresses stayed with a node that was cut off

**Found by** an independent tester of the clients and connectors.

**How it showed.** `search` and `watch` lacked an archive for as long as its node was cut off, though `--url` also named its mirror.

**Cause.** They ask with `min_coverage` 0, so the node answered 200, and the client moved on only after an error.

**Fix.** If a reply lacks archives, and none answered or one is `recovering`, the client asks the other addresses too, and keeps the best reply.

**Cost.** Such requests are made at each address in turn.

**Test.** `client.TestAMachineThatIsCutOffGivesWayToABetterAnswer`.
