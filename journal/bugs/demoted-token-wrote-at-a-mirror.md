# A write token that had become a reader's still wrote at a mirror

**Found by** the independent tester of interrupted commands (cuts-2).

**How it showed.** A mirror that had missed the change took a `DELETE` with that token.

**Cause.** The mirror asked only whether the log still listed the token, and not in which role.

**Fix.** The mirror's write token must be the log's write token.

**Cost.** Like any new reader's token, it reads at that mirror only once the node has reached it.

**Test.** `hiddentest.TestAFormerWriteTokenDoesNotWriteAtAMirrorThatWasAway`.
