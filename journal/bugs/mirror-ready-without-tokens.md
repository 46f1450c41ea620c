# A new mirror was ready before it had its node's tokens

**Found by** CI, in `TestAnImportGoesOnAtAMirrorThatNobodyCanDial`.

**How it showed.** The node was killed just after both machines had become ready. The mirror took over, and gave the write token a 401.

**Cause.** Tokens have a link of their own, which through a relay can come up a second after the one for entries. A mirror waited for them only while that link was up, since a node of 0.3.0 has none.

**Fix.** A mirror that has never had tokens is not ready, unless its node is of 0.3.0. Meanwhile it gives a token a 503 that says so.

**Cost.** Such a mirror is ready up to 3 s later.

**Test.** `hiddentest.TestANewMirrorIsReadyOnlyOnceItHasItsNodesTokens`.

**Wrong guesses.** The first failure was put down to busy cores. Another test's node on the freed port was suspected next. 150 reruns did not repeat it; the log's times did.
