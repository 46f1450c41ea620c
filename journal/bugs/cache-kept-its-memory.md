# The cache of pages kept its memory when writes needed it

**Found by** large writes beside searches, in a cgroup of 640 MiB with a full cache and a disk of 300 reads a second ([the trial](../trial-of-the-page-cache.md)).

**How it showed.** The node stood still for seconds, and over 1,200 of 2,800 searches were late. With 0.5.0 none was. Its threads waited in the kernel's `reclaim_throttle`, while the cache held 300 MiB.

**Cause.** The cache took every page of a file for spare memory, also those that were yet to be written. Three uploads that waited on disk made 135 MiB of those, which was all that it had left to the kernel. Each allocation then waited for the disk.

**Fix.** A cgroup's dirty pages, and those under writeback, are not spare. So the cache gives way to them as it does to the heap. For a whole machine nothing changed: Linux holds writers to a share of its available memory.

**A second fault,** found by reading: the cache gave frames back from its end, and stopped at the first that was being filled. One read that hung thus kept all the frames before it. It now passes over those. Mending this alone did not end the lateness.

**Cost.** A large write in a small cgroup pushes more pages out of the cache.

**Tests.** `memory.TestSpareIsTheLeastOfTheMachineAndItsCgroups` and `pagecache.TestAReadThatHangsKeepsOnlyItsOwnFrameFromBeingGivenBack`.
