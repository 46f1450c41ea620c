# Under a new charter, two more kinds of empty folder needed no `vouch`

**Found by** reading, and shown by the tests below.

**How it showed.** A lost folder that was admitted after the founding answered at once, as an empty archive. So did a founder with emptied `data` and no `notes`, as after an upgrade from 0.4.0.

**Cause.** The [wait beside fellows from another charter](new-charter-passed-an-empty-folder.md) was only for founders whose mark had never been used, and `accept-loss` waived it.

**Fix.** It is for every member that may bring records, whose data has no past, and of which neither `notes` nor a witness shows a start in this alliance. Only `vouch` ends it.

**Cost.** In such an alliance, a newcomer that is not bound to it needs `vouch` once.

**Test.** `witness.TestALostFolderThatIsAdmittedAfterANewCharterNeedsVouch`, `witness.TestANewCharterNeedsVouchWithoutDataOrNotes`.

**What is left.** If none of such a node's witnesses came from another charter, nothing tells it from a new node.
