# Three kinds of restored copy passed for the folder itself

**Found by** the developer who first told copies from originals, who listed them as known issues.

**How it showed.** A lone node lost acknowledged writes unseen if a copy was written over its folder in place within 10 s of being made, if the copy was from an earlier release, or if the filesystem kept no times of birth.

**Cause.** The file that told of a copy was renewed by a timer. Where it was absent, or had no birth, the folder was taken at its word.

**Fix.** The mark names an empty file, its anchor, by inode and birth. Each unwitnessed write moves the mark to a second file and then makes the first anew, before it is acknowledged. So every earlier mark names a file that is gone.
With no time of birth, the time of the last change and the inode's generation name the file, which is never written.
A mark of an earlier release names no anchor. It is a copy if anchors lie beside it. Otherwise the witnesses show whether the node has started since. Where it writes without asking any, the mark is also a copy if it was changed after it was last written, or born after the node's last start. The verdict goes into the mark, since a start overwrites those times.

**Cost.** An unwitnessed write also makes a file and syncs the folder: three syncs in place of two, shared by concurrent writes. Such a node needs `vouch` if its mark is damaged, and, if it is alone or pledges `anything`, once if its folder was copied or given another owner just before the upgrade.
With no times of birth it needs that after every `chown` or `chmod` of its files. An `accept-loss` that is pending at the upgrade must be run again.

**What failed.** Judging every earlier folder by its times kept whole alliances of 0.2.0 from starting after a move.
We weighed a second mark outside the folder again. It misses every restore on another machine or in a new container, and this misses none of those.
The mark's own change time needs no sync, but many containers change the owner of their volume at every start. Renaming one file for each write leaves a moment in which a crash cannot be told from a copy, where only change times are kept.

One copy from an earlier release still passes: one that drops the files' times, and is either made on a filesystem with no births, or put back within 12 s of its last start. It has the bytes and times of a folder whose node wrote its mark at that moment, which must start.

**Test.** `witness/home_anchor_test.go`.
