# Witnesses that a takeover brought back ruled out a node wrongly

**Found by** the independent tester of the fixes to members. 3125d45 and d996993 have it too.

**How it showed.** Of six members, four were off and were removed. One of the other two acknowledged a write. New stewards then took over from the roster of six, and the four restarted first. 38 s after the write, a search was `complete` without it.
We then found four more of the kind: a dropped reset did the same; a newcomer counted as empty if it had started under dropped steps, or was admitted again by its first card; and a restored folder passed its check by the witnesses that it had left.

**Cause.** A removal or a reset lets a node leave its witnesses without telling them. Only the roster records that their word no longer counts, and a change of stewards can drop that record.

**Fix.** Witnesses' word about a member counts only if the member is known to have had the last change of stewards. A planner looks for that in the member's manifest, in the one place through which pledges, empty newcomers and mirrors are vouched for.
Witnesses keep a manifest that shows it. A node notes it in its data, and a copy, a backup in a new folder or an empty disk that lacks the note waits for `vouch`, unless its mirror brings the note. At first any named mirror excused it, but the node may have left that under dropped steps too.
A node keeps the keys whose admission it has dropped, in the new file `roster-dropped`, and is in doubt about each. So it lists none as empty, and confirms no empty disk or copy of one.
It finds them in the stored chain, and in the new file `roster-held`, a copy of the chain that it last ran with. That covers a `roster` which the operator has deleted, and steps that came only in `roster.pem`.
Its echoes carry those keys, in a field that earlier releases skip. Every start needs echoes from half of the members, so a later member, or one that was off, knows them before it lists anyone.

**Cost.** After any `set-stewards`, a member that has not run since spoils every search, and its mirror is not asked. The step does not say whether it dropped anything, and its signer need not know. Planners of earlier releases keep the bug.
An echo grows by 35 bytes for each dropped key, up to 256, and not at all if there is none. Nothing signed backs those keys, so a faulty member can make a newcomer need `vouch`. A change of the roster costs one more synced file.

**What failed.** Our first plan was for each witness to doubt its wards on taking a takeover. A ward that still runs under the dropped steps would end that doubt, and could leave the witness afterwards. And witnesses that were off never learn that anything was dropped.
The first version took a mark of 1a33730, which records no check, for a new one. The independent tester of the operator's tools showed that such a node then waited for `vouch` at its upgrade. A mark that has a write, or the data's last start, now counts as used.

The independent tester of members then showed that four members who joined after the takeover outvoted three who knew of a dropped admission. Their testimony no longer ends that doubt, and one witness in doubt holds back a new folder.
So a later newcomer also waits while one of its witnesses is found old. That still failed if five of the six witnesses joined later, which is why echoes carry the keys.
Having later members doubt every newcomer would make each need `vouch`, for good. A mark in the admission would not do either: its steward may be offline, or ask a member that joined later.

Three cases have runs that no node can tell apart. A machine reboots after a takeover that dropped nothing; or it goes back to a snapshot, and its later witnesses are silent or there were none. Only `vouch` at every member of the alliance would cover that.
A dropped admission is likewise unknown if every member that held it goes back to a snapshot from before, so [no newcomer now counts as empty](absence-by-an-unconfirmed-roster.md) after a change of stewards.
And if operators give up steps for a file with no new change of stewards, members that those steps removed see just what they would if none had been signed. A node now [refuses such a file](old-disks-that-nobody-could-check.md).

**Test.** The stories `stewards-*`, `witness.TestOnlyANewFolderWaitsAfterAChangeOfStewards`, `roster.TestADroppedAdmissionIsKnownWithoutTheStoredChain`, `witness.TestWordOfADroppedAdmissionEndsAListingAndOutlastsARestart`.
