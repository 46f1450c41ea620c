# An export that was killed left its draft for good

**Found by** the independent tester of exports and followed sources.

**How it showed.** After SIGKILL, a file ending in `.part` stayed beside the output, and no later run removed it. It can hold hidden records.

**Cause.** A draft has a random name, and only its own process removed it.

**Fix.** A writer keeps its draft locked. Whoever next replaces that file removes its drafts that are not locked. That covers receipts and the state of `watch` too.
A draft is now named `FILE.tw-XXXXXXXX.part`, so that no other program's is taken for one.

**Cost.** Each replacement lists its folder. A draft stays until the next run, and for good if 0.4.0 made it, or the disk has no locks.

**What failed.** To keep its lock, the first fix closed the draft only after the rename, and passed over an error there. The independent tester of that fix showed an export that exited with 0 on such a disk (late-1). A second descriptor now keeps the lock.

**Tests.** `TestTheDraftOfAKilledRunIsRemovedByTheNext` and `TestADraftThatFailsAtItsCloseReplacesNothing`. `TestADraftThatIsLeftBlocksNoLaterOne` shows that one in use stays.
