# Versions fell when a node reopened its folder

**Found by** the independent tester of histories (history-6).

**How it showed.** A node that had started from an old folder reopened it to copy from its mirror, within one process. `/network` then showed version 0 for every member. A merged fork did the same.

**Cause.** Each opening begins with an empty view. The script had begun to pass by luck: `/network` [now waits](own-version-dipped.md) up to 4 s after an opening, in which gossip mostly refills the view. It does not for a member that is down.

**Fix.** The process keeps the versions that it has shown, by key, and shows none lower.

**Cost.** None.

**Test.** `TestNoVersionFallsWhenANodeReopensToCopyFromItsMirror`.
