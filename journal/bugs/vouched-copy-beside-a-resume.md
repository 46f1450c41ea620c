# A vouched copy and a resumed original both wrote

**Found by** argument (K305), and shown by hunches-10 on real processes. 0.5.0 does not have it.

**How it showed.** One of three members stopped. A copy started where only one witness was in reach, and was vouched for while no other process ran. The original was then started within ten minutes, in reach of the other.
Both acknowledged writes, and both sides gave complete answers that lacked the other's.

**Cause.** A write needs one of two witnesses, so a start must hear both. A [resume](../resumes.md) needed only one, and `vouch` needs none. Each process heard just what it would have heard if the third member were off.

| Option | Outcome |
| --- | --- |
| A vouched copy waits out the note | Unsound. The original can resume during that wait, and go on after it |
| A shorter life for the note | It only narrows the window |
| A vouched process writes only once both witnesses hold its claim | `vouch` no longer brings back writes after a reboot among three, as it did in 0.5.0. And the copy still answers |
| The same, only for a folder that is seen to be a copy | A clone of a machine looks like a reboot |
| A resume needs a read quorum, like any start | Chosen. The note's witness, and all that kept track of it, are deleted |

**Test.** "not by one of two witnesses" in `sim.TestARestartWithinOneBootResumes`, and `command.TestAnOperatorVouchesForADiskThatPartnersCannotConfirm`, whose node now has its note.

**Cost.** Among three voters, a restart while another is off waits for that one or for `vouch`, and the third stops answering meanwhile, as in 0.5.0.
So the tests of resumes have five members, of which two are off, and `nemesis --night` needs four full-time nodes.

**What stays.** `vouch` still waives the lease. A copy that is vouched for with no witness in reach answers until it hears one, so its original must not be started beside it.
