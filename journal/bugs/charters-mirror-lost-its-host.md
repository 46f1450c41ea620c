# A charter's hosted mirror lost its host when it got an address

**Found by** the independent tester of the fixes to hosted mirrors (hands-1).

**How it showed.** `steward remove` passed over that mirror, and the removed host read a later `members` record through it.

**Cause.** The hosts of a charter's mirrors were read from the present members, so a new address erased the only trace.

**Fix.** They are read from the charter, before the steps.

**Cost.** None.

**Test.** `steward.TestACharterTakesTheCardsOfMirrors`.
