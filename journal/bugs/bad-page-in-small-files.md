# One bad page in `mark` or `data/witness` stopped a node

**Found by** the independent tester of disks (disks-10).

**How it showed.** With the first, every start failed. With the second, or read errors during one start, a node with no mirror asked for a restore.

**Cause.** The mark is changed in place, for which the kernel must read its page. The state file had no spare, and a start saved a blank one over a file that had only failed to read.

**Fix.** A file of slots that cannot be read is written anew. The state file has a spare, which is used only if the mark shows it to be the latest. With neither readable, the start fails and changes nothing.

**Cost.** Two more syncs for each change of a claim or a pledge.

**Test.** The first three tests of `witness/data_spare_test.go`.
