# The old copy of a moved node ran on, and took its links and its mirror

**Found by** the independent tester of the operator's tools (operator-4).

**How it showed.** An old copy that started while the moved node was restarting fought it for its links without end. With a mirror it refilled itself, and the moved node refused every write.

**Cause.** A copy exited only if the moved node answered at its address in the moment of its start.

**Fix.** A folder notes the address at which it last ran. If it is no copy, the roster has another address, and the witnesses or the mirror show a later process, it was left behind, and exits.

**Cost.** A machine that changed its address in place, and then goes back to a snapshot from before that, exits too. The message says which file to delete.

**What failed.** Repeating the look at the roster's address cannot tell a twin from the process itself once that listens, and misses a moved node that waits for its mirror.

**Test.** `TestTheCopyThatWasLeftBehindExitsWhileTheMovedNodeIsDown` in `cmd/tidewater`.
