# A paired node gave advice that could not work

**Found by** the independent tester of the fixes for pairs (recipes-3 and recipes-4).

**How it showed.** With no lease it advised `vouch`, which does nothing there. After an `accept-loss` that came too early it said that it catches up by itself, and did not.

**Cause.** Two fixes changed what those commands do, and left the messages.

**Fix.** Only of the messages, which now name steps that work.

**Cost.** Both outages remain. Among two members, a paired archive is missing while the other is down. After such an `accept-loss`, the operator must move `data` away.

**Test.** `recipes.TestAPairedNodeWithNoLeaseDoesNotAdviseVouch`, and the story `paired-operators-word`.
