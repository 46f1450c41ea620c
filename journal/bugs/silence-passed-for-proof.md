# A lack of evidence passed for proof

**Found by** the independent testers of membership, of the operator's tools and of leads (members-9, -11, -12, -13, operator-2, -2b, leads-4, -5).

**How it showed.** Seven ways in which a node heard nothing against a claim, from parties that could not have known, and went on.

| case | effect | now |
| --- | --- | --- |
| The only witness that held a write was removed, and the node rolled back | A deleted record came back | The start waits for `vouch` |
| A rolled-back node went by its old setting `manifest`, and started without its mirror | The same | A header that the folder has forgotten must have the digest of a pledge `manifest`. Otherwise the start waits for the mirror or `vouch`. The folder's own pledge must be `manifest` too |
| Under a new charter, a member with records had not started yet | It was ruled out as empty | No founder is listed as empty, and a witness that was in another alliance lists nobody so |
| Two containers had one host name and no machine id | They passed for one rebooted machine | With no id, the inode and birth time of the folder's lock name the machine |
| A fork renumbered a newcomer, which then lost its disk | It asked other first witnesses, and answered with no records | With no pledge on its disk it asks every member |
| A backup from before the mirror was restored | Writes went to one disk | Data that is known to have gone back awaits the mirror |
| A mirror had no catalogue and an empty log | It counted as empty, and an old node replaced it | Its reach is unknown, and only a node that has passed its check replaces a damaged mirror |

**Cause.** Each test had two outcomes where there are three. "Unknown" fell to the side that lets the node run.

**Fix.** "Unknown" refuses. `witness/check_evidence.go` holds the cases of the check. The mark gains the last pledge's number, in room that it had, so that an old `data` under a current mark still needs nobody.

**Cost.** A sound node that was down while a write quorum of its witnesses were removed needs `vouch`. Among three that is one removal. So does a machine that went back past a restart or a change of
pledge under `area`, `sealed` or `anything`. A founder that has never started spoils every search. After a restore, writes wait while a new mirror fills.

**What failed.** An archive that changes alliance [needed more](archive-changed-alliance.md).

**Test.** The stories `unproven-*`, `roster-fork-renumbers-a-newcomer` and `mirror-forgotten-by-a-backup`, `witness.TestAMemberThatMayBringRecordsIsNeverListedAsEmpty`,
`node.TestContainersWithOneHostNameAndNoMachineIDAreNotOneMachine` and `mirror.TestAnOldNodeKeepsAMirrorWhoseCatalogueIsDamagedAndWhoseLogIsEmpty`.
