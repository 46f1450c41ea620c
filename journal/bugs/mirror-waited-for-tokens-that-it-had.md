# A mirror waited without end for tokens that it had

**Found by** a developer, who ran the tests of `cmd/tidewater` on a busy disk and on cores that stood still.

**How it showed.** A new mirror said `waiting for the node's tokens` for 90 s, while it was in step with its node. It had logged a failed rename of `write.token.tmp`.

**Cause.** Both machines dial at a start, so one link may replace another. The readers of both links stored the tokens at once.
The older ended last, and noted its own link as the one that had brought them. The node had its reply on the newer, so it never sent them again.

**Fix.** One link's tokens are stored at a time, and those of a link that is older than the last are refused.

**Cost.** The reader of a new link waits for the syncs of the one before.

**Test.** `node.TestAMirrorHasItsTokensThoughTheLinkIsReplacedMeanwhile`, which failed in 10 runs of 10 without the fix.
