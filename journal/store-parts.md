# The parts of the store

**Status: current.**

## The problem

`store.Store` had 245 methods in 60 files, and any of them could touch any of its fields. Thirteen fields were the log's, and 14 other files used them.
The aim was under 150 methods, with no change of behaviour: the same locks, file operations and syncs, in the same order.

## The choice

Each part is a type with its own fields. It is given the parts that it needs, and none holds the `Store`. They form no cycle: a part uses only earlier rows.

| Part | Methods | What it owns |
| --- | --- | --- |
| `folder` | 10 | The numbers of files, the garbage, and whether the disk is full or the catalogue stale |
| `current` | 10 | The snapshot that readers get, and its open buffer |
| `queue` | 4 | The small batches that wait for a shared sync, and the lead |
| `stage` | 20 | The segments of large batches, now from their first byte, and the founding of a phrase book |
| `tail` | 11 | The end of the log in memory, as before |
| `wal` | 32 | The logs, the next frame, and which logs must go. Both commit paths write through it |
| `saver` | 15 | The catalogue, the files that only it names, and the spares |
| `goneLists`, `hiddenGone` | 10, 2 | The files of deleted ids, and the index of the hidden ones |
| `longMerges` | 4 | How many long merges run, and which of them does not give way |
| `policy` | 12 | The pace of writes, by which it chooses a merge |
| `rewriter` | 12 | Claims on segments: merges, mending, rebuilds and a purge's rewrites |
| `cutter` | 7 | The cut that is under way, and the last state in which none was due |
| `scrubber` | 2 | The scrub's count, and the next segment to weigh |

`Store` is left with 135 methods, of which 61 are exported. It decides, commits and shows entries, flushes, opens and purges. No caller changed.
Two methods were duplicates, and none was dead. The package grew by about 390 lines, mostly the types, their comments and their imports.

## How we know that nothing changed

- 48 seeds, four of each of twelve kinds, gave the same trace of messages after the last of the three commits as before them. The traces were compared in full only then.
- That trace sees little of a disk. So a trial build also hashed each operation of `vfs.Mem` with its file's name: the 218,643 operations were the same, in the same order.
- We compared the bytes of all 80,000 writes too. Only the mirror's `swap.tmp` differed, as it does between two runs of the old code. We had first blamed the store's random name for its process, and pinning that changed nothing.
- The seeds' archives are small, and run on one goroutine. Cuts, sorted builds and the order of locks rest on the package's tests, which changed only by renames, and on one run of its stress tests under the race detector.

Speed was not measured. A call now follows one more pointer.

## What stands in the way of more

- **One turn guards state in several parts.** A flush changes the snapshot, the list of logs and the garbage in one step, and a catalogue must see all of that or none. So the parts share the lock, and a method whose name ends in `Locked` needs it.
- **The `Store` takes two of its parts' locks itself:** `logging`, since `Apply` decides and writes under it, and `saving`, for an image and the end of a purge. It also reads a few of their flags, and the `tail`'s fields.
- **`offered` and `owed` stayed,** though they are about the log. Only the path of `Apply` uses them, and they go with it if the two commit paths become one.
- **The policy is no pure function.** It asks the disk for its room only when a second long merge could begin. To pass that figure in would add a call to every choice.
- **A flush touches nearly every part,** so a type for it would be the `Store` under another name.
