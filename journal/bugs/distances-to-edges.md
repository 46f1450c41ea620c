# Distances to long edges and near the poles were too great

**Found by** the independent tester of the planner (planner-1, planner-3).

**How it showed.** A buoy 545 km away came before a polygon 11 km away. At 89.5° a distance was 15% too great.

**Cause.** A large shape had no budget to cut its edges, and the point on each piece was chosen as if the map were flat.

**Fix.** `Origin.ToShape` halves each edge while its box may hold a nearer point, and finds the nearest point of a short piece on the sphere, by parabolas. Planners compare the bits of distances, so an ask and a token say which function they want. Those of 0.4.0 get the earlier one.

**Cost.** In an order by distance at an upgraded node, a member of 0.4.0 that is needed is missing as `unsupported`. A node of 0.4.0 refuses the new tokens, and still gives its own order.

**Test.** `geo.TestDistancesAreRightNearThePolesAndOnTheLongEdgesOfLargeShapes`, `query.TestAsksAndTokensSayWhichRanksTheyHold`.

**What was rejected.** Ranking an earlier member's hits anew: it may have left out the nearest record.
