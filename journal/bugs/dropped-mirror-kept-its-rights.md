# A dropped mirror kept its rights

**Found by** the independent tester of hidden records and tokens (guards-4, 5).

**How it showed.** A mirror that the node had dropped, or never named, read its `own` records. A reload that dropped the mirror and changed the token sent it the new token.

**Cause.** The answerer and the planner took the roster's mirror for the node's. Tokens went over the old link while the node drained. A shelf let in the `mirror_key` of its own settings for good.

**Fix.** `Member.disowned` goes by the settings and the roster together. Such a machine's asks with a token are refused, and it is handed no search. After a reload, tokens go only to a mirror that the settings file still names. Once a shelf has been told its callers, only they and the node are let in.

**Cost.** A reader with a token at a dropped mirror finds the archive missing.

**Test.** `hiddentest.TestADroppedMirrorGetsNoOwnRecord`, `node.TestNewTokensGoOnlyToAMirrorThatTheSettingsStillName`, `planner.TestASearchStaysAtTheNodeUnlessTheMirrorDoesBetter` and `server.TestAShelfShutsOutAMirrorThatItsNodeHasDropped`.
