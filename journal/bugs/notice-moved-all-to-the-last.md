# Notice moved every ward to the last members to stop

**Found by** [the trial of closings](../trial-of-closings.md). **It is fixed in part.** It loses nothing, and gives no wrong answer. 0.5.0 does not have it.

**How it showed.** All members stopped cleanly in turn, and all but the last few started again. Hardly any could write until those were back too. Each cell is one run, and counts the members that wrote.

| Members | Apart | Stay off | With no notice | With notice | Now |
| --- | --- | --- | --- | --- | --- |
| 24 real processes | 0.5 s | 3 | 21, on 0.5.0 | 4 | 21 |
| 16 simulated | 1 s | 3 | 13 | 0 | 0 |
| 30 | 0.3 s | 3 | 27 | 0 | 27 |
| 30, in two orders | 1 s | 4 | 24, 26 | 0, 1 | 8, 20 |
| 30 | 4 s | 4 | 26 | 1 | 25 |
| 60 | 0.3 s | 6 | 52 | 1 | 44 |
| 60 | 1 s | 3 | 57 | 39 | 57 |
| 60 | 1 s | 6 | 53 | 3 | 48 |

**Cause.** A ward moved to members that stayed, if a third of those that it asked did. It asked only members that still ran, so that held until the last seven. Those were then the witnesses of each other and of most of the rest.

**Fix.** A ward does not move once two fifths of the voters are off, and those that stay must stand for a third of all voters. With 30% of 120 stopping within 1 s, 10 s or 2 minutes, searches and writes were still the best possible on two seeds. That was not measured again among 1,000.

**What stays.** Until two fifths have gone, a stop of all looks like an evening, so the sets still gather on the later members, and nothing spreads them again. The simulation's links take 2 s to notice a stop, which adds to that.

**Test.** `sim.TestMembersThatAllStopInTurnDoNotMoveToTheLastOfThem`.
