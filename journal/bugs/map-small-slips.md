# The map let formulas through, warned of no property, and cut a long timeline

**Found by** the independent tester of the clients and the map.

**How it showed.** Its CSV did not guard ` =1+1` or `＝1+1`. `ILIKE` and the end of `'Martha\'s'` were taken for names. Over 10,000 months made the timeline partial.

**Cause.** The page had narrower rules than `export` and the node's parser, and asked for months alone.

**Fix.** It has their rules, and asks for years when months overflow.

**Cost.** One more request for such a timeline.

A track also [dropped out of its tile](map-lost-a-tracks-tile.md).

**Test.** `internal/node/web/ui/test/page.test.js`.
