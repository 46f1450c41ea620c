# One member's slow pieces held back everybody else's

**Found by** the independent tester of faulty members (faulty-2, faulty-3).

**How it showed.** With one uplink at 8 Mbit/s, a sound archive's 4 MB were missing from 18 of 20 pages. With one at 30 Mbit/s, 17 of 60 large searches that did not ask that member at all were refused.

**Cause.** A turn to fetch pieces lasted until every open piece had come, or 300 ms, and each new turn waited for the same open piece again. Meanwhile the search kept one of the planner's few places.
Also, the page that is prepared in case every open ask fails never fetched pieces, so a slow member took with it any whose large records were needed in its place.

**Fix.** A turn lapses after 50 ms, or later only if the planner itself is slow to read messages. A piece that has outlasted its turn holds nobody up. The page for the worst case fetches pieces too.

The script then lacked the sound archive once in ten pages on a loaded machine. A planner that lags has turns of up to 300 ms and ends early, and the sound member still sat out the slow one's first turn.
We saw that in the planner's own tests, and not again on real processes. Members that have replied now go on within the turn.

**The script still failed on busy machines,** and the turns were not why. With a fifth to a ninth of a core it failed at will, and a trace of one search showed the cause.
The slow member's *first* reply, of 512 KB, takes over half a second. The planner waited for it until two rounds were left, at 530 ms, before it asked anybody for a piece.
The sound archive needs four pieces in turn. They take 40 ms on an idle machine, and 250 to 300 ms on that one. The page for the worst case had the same fault, with one round.

Both waits now end earlier by a round for each piece that is owed. Under three such loads, in turns, the sound archive was missing from 39 of 60 pages before, and from 3 of 60 after.

**What remains.** A planner that lags ends its searches early, by design. One of those three pages came after 0.48 s, and a page ended so with the slow member paused too. The other two were not traced.

**Cost.** A piece can be fetched that a first reply, over 100 ms late, would have made needless. More large pages can be in flight at once where owners are slow. The memory budget still bounds them.

**Test.** `planner.TestASlowPieceHoldsBackNoOtherMembers`, `planner.TestASearchThatWaitsForASlowPieceSoonGivesUpItsTurn`, `planner.TestASlowPieceHoldsBackNoOtherMembersAtABusyPlanner`, `planner.TestASlowMemberLeavesTimeForAllThePiecesOfTheOthers`.
