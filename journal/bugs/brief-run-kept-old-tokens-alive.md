# A rebuilt node that led for under 3 s left the old tokens valid

**Found by** the independent tester of the fixes to hosted mirrors (hands-3).

**How it showed.** The node acknowledged a write with its new token, and stopped. The old token deleted a record at the mirror 62 s later.

**Cause.** A new folder waited 3 s for its mirror to take the tokens, even if that was away.

**Fix.** It waits only while a link to the mirror is up. Without one it also logs the tokens before it acknowledges a write.
That entry follows the write, so that it cannot change the order of writes.

**Cost.** One entry for each write that is under way at that moment. If the entry fails, the write is still acknowledged, and the node warns and tries again.

**Wrong guess.** A test that wrote an `own` record passed without the fix, since that reply came 10 s after the start.

**Test.** `hiddentest.TestAFormerWriteTokenDoesNotWriteAtAMirrorThatWasAway`.
