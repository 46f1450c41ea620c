# A leading mirror named no roster

**Found by** the independent testers of rosters (rosters-4, 5, 8 and 9) and of known bugs (seeds-15, K169).

**How it showed.** While a mirror led, one removal among four members got every search refused, and so did a restart after three among seven. After any change of stewards, an archive whose mirror had led was never vouched for.
`invite` counted such a member as running, and among 70 members its mirror signed 41 versions in 40 s where 15 are allowed.

**Cause.** One field of a head said two things: that the node stores a roster, and that it stores no later one. A mirror cannot say the second, so it said neither. The call that it left out also gave the publisher the number of members.

**Fix.** A mirror's head has a field of its own, for the last roster that its node ran with. The mirror learns that from each round of a node that is current, keeps it in `node-roster`, and also reads it in the node's last manifest.
Tallies and the check of the stewards use it, and confirming a roster still does not. `/network` says which machine signed, and `invite` and `reset-witnesses` count only nodes.

**What remains.** If the stewards change while the node is down, it has not run with that roster, and witnesses cannot vouch for its archive.

**Cost.** Up to 12 bytes in a mirror's head. A planner of 0.4.0 skips the field, and refuses as before.

**Test.** `sim.TestALeadingMirrorStandsInForItsNode`, `sim.TestALeadingMirrorKeepsThePaceOfItsAlliance` and `TestNoAdmissionIsSignedThatWouldStopSearches`.
