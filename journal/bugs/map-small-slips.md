# The map let formulas through, warned of no property, and cut a long timeline

**Found by** the independent tester of the clients and the map.

**How it showed.** Its CSV did not guard ` =1+1` or `＝1+1`. `ILIKE` and the end of `'Martha\'s'` were taken for names. Over 10,000 months made the timeline partial.

**Cause.** The page had narrower rules than `export` and the node's parser, and asked for months alone.

**Fix.** It has their rules, and asks for years when months overflow.

**Cost.** One more request for such a timeline.

**What remains.** Tiles are counted over the matches that touch the view, so a track whose box has its centre in sight, and whose line is not, drops out. Counting without the view would lose tiles past 10,000 instead, and the API has no condition on centres.

**Test.** `internal/node/web/ui/test/page.test.js`.
