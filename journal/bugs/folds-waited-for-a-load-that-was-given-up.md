# Folds waited half an hour for a load that was given up

**Found by** the third reviewer of changed fault tests (K232).

**How it showed.** After a part of a load onto shelves, no fold ran for 30 minutes. The test had been changed to wait as long.

**Cause.** Folds shared one deadline with merges and moves, which was raised for those.

**Fix.** Folds wait a minute, and twice the time to build a piece. Merges and moves still wait 30 minutes.

**Cost.** A load whose hosts are minutes apart is folded in parts. That was not measured.

**Test.** `shelver.TestAFoldWaitsForTheRestOfALoadButNotForGood` again allows 2 minutes.
