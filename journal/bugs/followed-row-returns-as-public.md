# A followed row returned as public after a new write token

**Closed since.** [Holding back new rows](../held-back.md) replaced the notes, and with them what stayed.

**Found by** the independent tester of exports and connectors, by reading.

**How it showed.** A record of a followed source is hidden by a `PATCH`, and its row leaves the source. The node gets a new write token, and the row returns. Its record is public.

**Cause.** The note of a deleted hidden record is in the state folder, under a name made from the archive and the token. The token tells apart lone nodes that share a name. By reading, a node that is rebuilt without that folder loses the note too.

**Fix.** A followed source's note is also named by the node's folder, and either name finds it. It costs nothing.

**What stays.** A node with no such state folder, and `import` with a new token, lack the note. So does a node whose token and path have both changed, as the independent tester of this fix showed with a symbolic link (final-2). For those the archive must [store why a deleted record was hidden](rows-with-two-readings.md).

**Test.** `sourcetest.TestAFollowedRowReturnsAsHiddenAfterANewToken`, and `importer.TestKnownNoteThatIsLostWithTheTokenAndThePathOfAFolder`, which is expected to fail.
