# A `steward remove` that was killed and run again left hosted mirrors admitted

**Found by** the independent tester of interrupted commands (cuts-1).

**How it showed.** The second run said that the archive was no member. The removed operator then read a `members` record through the mirror that it hosted.

**Cause.** Only the run that signed the removal looked for mirrors, and only after its wait.

**Fix.** `remove` of a removed name goes on with its mirrors. `submit`, and each step that is given a `--url`, also ends by removing the mirrors that the roster shows a removed member to host.
`admit-mirror` refuses a card that names a removed host.

Until one of those commands runs, the mirror stays in the roster, but no machine keeps a link with a mirror whose host is removed (`Roster.Stranded`). To the alliance it is down, as it is when an honest host stops it.

**Limit.** A member of 0.4.0 answers that mirror until it is removed. Its own node may go on copying to it until its operator drops it.

**Not chosen.** Having the removal's own step void the mirror. Members of 0.4.0 would then read the same roster otherwise.

**Tests.** `hiddentest.TestARemovalThatWasCutShortIsFinishedByTheNextCommand`, `link.TestTheMirrorOfARemovedHostReachesNoMember`.
