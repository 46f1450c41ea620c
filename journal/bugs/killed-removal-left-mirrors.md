# A `steward remove` that was killed and run again left hosted mirrors admitted

**Found by** the independent tester of interrupted commands (cuts-1).

**How it showed.** The second run said that the archive was no member. The removed operator then read a `members` record through the mirror that it hosted.

**Cause.** Only the run that signed the removal looked for mirrors, and only after its wait.

**Fix.** `remove` of a removed name goes on with its mirrors. `submit`, and each step that is given a `--url`, also ends by removing the mirrors that the roster shows a removed member to host.
`admit-mirror` refuses a card that names a removed host.

**What is left.** The mirror stays admitted until one of those commands runs. The removal's own step could void it, but members of 0.4.0 would then read the same roster otherwise.

**Test.** `hiddentest.TestARemovalThatWasCutShortIsFinishedByTheNextCommand`.

**Expected to fail.** `hiddentest.TestKnownHostedMirrorThatOutlastsARemovalThatWasCutShort`.
