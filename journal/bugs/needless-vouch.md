# A start waited needlessly for `vouch`

**Found by** an outside check of copies and moves (K24).

**How it showed.** A machine came back from a loss of power under another host name. Or a node crashed, started, was stopped cleanly while it waited for its mirror, and was then moved.

**Cause.** The host name is part of a machine's name, so the first looked like another machine. In the second, only a process that had opened the folder noted its clean stop.

**Fix.** `original` now has a hash of the machine id alone. A start that finds the same id, in a folder that is no copy, takes the last process for ended if the pledge is `manifest`.
A clone looks the same, but the [lease](clone-and-original.md) stops its original before it writes. And a process that stops without having opened the folder notes that too, if it knows its predecessor to have ended.

**What remains.** Under another pledge the start still waits. It sees just what a renamed clone sees while its original is cut off and goes on taking writes.

**Cost.** A renamed clone of a machine now takes over from an original that it cannot reach, as one of the same name does.

**Test.** The story `takeover-renamed`, and `witness.TestAFolderMovesFreelyAfterACrashAndAStopBeforeItWasOpened`.
