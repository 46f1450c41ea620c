# Nobody could get the last manifest of a removed mirror

**Found by** the independent tester who recorded clients' requests (record-6).

**How it showed.** A node was down, and its mirror took a write, was lost, and was removed. A member that restarted then refused every search. Replacing the mirror did the same.

**Cause.** The archive's newest manifest was signed by a key that the roster no longer had.

**Fix.** The roster remembers former mirrors. Gossip takes such a manifest only while two members list one of the same incarnation, and only if it holds none as late as theirs. It counts as stale. Witnesses relay it, and merge one of an incarnation that they already know.

**A wrong guess.** We first meant to take only the very edition that is listed. But the version that follows the last write is usually later, and members hold only that.

**Cost.** A faulty member that has the removed key could give a member that starts another manifest of that incarnation, until the node returns.

**Test.** Three cases of `sim.TestALeadingMirrorStandsInForItsNode`.
