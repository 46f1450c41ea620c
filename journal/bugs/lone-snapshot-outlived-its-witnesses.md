# A snapshot from when a founder was alone passed once its witnesses were removed

**Found by** seed 2080 of `TestSeeds`, after another fix had changed its history.

**How it showed.** A founder admitted two members and acknowledged writes that they had stored. Its machine went back to when it was alone. Others joined, and both witnesses were removed. The founder then answered without those writes.

**Cause.** A node waits for `vouch` if too many of its witnesses were removed, but it goes by those that its folder names. This folder named none. Only a folder that had never run took any removal for that of a witness.

**Fix.** That rule now holds for every folder whose pledge has no witnesses, and for each removal that it did not see while it was known to be current. The new file `removals` holds the count, so that a restart does not end the doubt and a node that was left alone restarts unaided.

**Cost.** One small file at a node with no witnesses. Such a node needs `vouch` if a member was removed while it was down or starting, even one that never was its witness.
The independent tester of this fix met that: a founder admits a node that never starts, restarts, and has it removed. Its folder is just that of a snapshot from before the newcomer became its witness.

A folder with no such file at first counted the removals in its roster as seen. It [no longer does](old-disks-that-nobody-could-check.md).

**Test.** The story `found-lone-snapshot-outlives-its-witnesses`.
