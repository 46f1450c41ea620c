# Versions fell when a node restarted, or reopened its folder

**Found by** the independent tester of histories (history-6).

**How it showed.** A node that had started from an old folder reopened it to copy from its mirror, within one process. `/network` then showed version 0 for every member. A merged fork did the same.

**Cause.** Each opening begins with an empty view. The script had begun to pass by luck: `/network` [now waits](own-version-dipped.md) up to 4 s after an opening, in which gossip mostly refills the view. It does not for a member that is down.

**Fix.** At first the process kept the versions that it had shown, and the promise excused a restart. The last check then counted 172 falls over restarts, all at members that were down.
Now the node saves a higher version in the file `versions` before `/network` shows it. The file lies beside the key, so it outlasts a lost `data`. The history checker excuses only a whole folder that went back.

**Cost.** One small synced write for a reply of `/network` that shows a new version. It draws on no reserve, so on a full disk the others' versions stand still.

**Test.** `TestNoVersionFallsWhenANodeReopensToCopyFromItsMirror` and `TestNoVersionFallsOverARestart`.
