# A followed row returns as public after a new write token (open)

**Found by** the independent tester of exports and connectors, by reading.

**How it showed.** A record of a followed source is hidden by a `PATCH`, and its row leaves the source. The node gets a new write token, and the row returns. Its record is public.

**Cause.** The note of a deleted hidden record is in the state folder, under a name made from the archive and the token. The token tells apart lone nodes that share a name. By reading, a node that is rebuilt without that folder loses the note too.

**Not tried.** The notes of a followed source could be kept in the node's folder, under a name with no token. That moves stored notes, and would not cure a rebuilt node. For that the archive must [store why a deleted record was hidden](rows-with-two-readings.md).

**Test.** `sourcetest.TestKnownFollowedRowThatReturnsAsPublicAfterANewToken`, which is expected to fail.
