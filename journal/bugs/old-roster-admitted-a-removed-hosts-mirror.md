# A steward with an old roster admitted the mirror of a removed host

**Found by** the independent tester of the fixes to hosted mirrors (hands-2).

**How it showed.** `admit-mirror` put that mirror in place of the working one, removed it again, and exited with 0.

**Cause.** It checked the card before it fetched the roster.

**Fix.** It fetches the roster first.

**Cost.** With `--url`, a card that does not fit is refused only once the node has answered.

**Test.** `hiddentest.TestAStewardWithAnOldRosterRefusesTheMirrorOfARemovedHost`.
