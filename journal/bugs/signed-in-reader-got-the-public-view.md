# A reader with a token could get the public view

**Found by** the independent tester of the fixes to tokens (rights-3, rights-4).

**How it showed.** An export with a password in only the first of two URLs lacked hidden records after a fail-over. So did a search whose token was replaced between its head and its body.

**Cause.** Each URL had its own credentials. The node checked a token once to let a request in, and again to choose its view.

**Fix.** A password holds for every URL of a list that has none, as `--token` does. Refusing such a list was tried first, and refused work that had been right. The view is chosen when a request is let in, and a search whose token has ended by its turn is refused.

**Cost.** None.

**Test.** `hiddentest.TestAPasswordHoldsForEveryURLOfAList`, `hiddentest.TestATokenThatEndsAmidARequestDoesNotGetThePublicView`.
