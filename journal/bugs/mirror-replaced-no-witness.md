# A mirror that led could not replace a witness

**Found by** the developers of the register, who recorded it as a limit (K175).

**How it showed.** A mirror needs five of six witnesses to write. While its node stayed away, the second witness that was ever lost stopped the archive's writes, however long after the first.

**Cause.** Only the node could sign a setup.

**Fix.** A mirror that leads signs a setup which wraps the node's, and has another member in the place of a witness that was removed or has been silent for a minute. It is an ordinary change, with quorums in both setups.
The member's pledge stays, so the manifest names only those of its witnesses that remain. Four of them meet every quorum of either set. The node changes back to its pledge before it takes a write, and leaves the lead to the mirror until it can.
The node's setup says that it reads such setups, and each witness says so in its greeting. So nothing changes beside 0.4.0.

**Cost.** One change of setup when a node is upgraded, after which deletes wait 10 s.

**What we left.** The node's own check and lease still rest on its pledge. If three of those six are gone for good when it returns, a steward resets its witnesses.
A mirror that has had no reason to lead replaces nobody. Nor does one with under six witnesses, whose alliance has no member to spare.

**A wrong guess.** We meant to let the node write with the substitutes. On paper, a witness with an old disk could then merge from a dropped one, a liar and two that missed a write, and hide that write.

**Test.** `sim.TestAMirrorThatLeadsReplacesWitnesses`, `register.TestSeedsWithSubstitutes`, and the others in `register/substitute_test.go`.
