# A replaced mirror passed for in step while it lacked writes

**Found by** `recipes.TestAReplacedMirrorThatComesBackStoresWhatItMissed`, once, on cores that stood still at random.

**How it showed.** A mirror came back after a steward had admitted its successor. `backup` of its folder exited with 0, and the folder lacked acknowledged writes and deletes.

**Cause.** A paired node ships no writes, and yet tells its mirror that it is current. The mirror leaves that to its register, but one that the roster lacks has none. So it noted that it was in step, until the node had closed the register and sent its files.

**Fix.** A mirror with no register notes nothing while its log has an open one. Such a backup is refused meanwhile.

**Not changed.** Its log and its `mirror_connected` metric still say that it is in step.

**Test.** `recipes.TestAReplacedMirrorIsNotInStepWhileItLacksWrites`.
