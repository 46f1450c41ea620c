# The store's log and catalogue of format 2

**Status: current.**

## The problem

The store showed a batch as soon as its own log had it. [The register](register.md) must store an entry before anybody knows whether it will stand, decide later writes against it, and perhaps drop it.
[Segment 5](segment-format.md#the-log) needs the log to say what each change kills, and the catalogue to name positions and a horizon. Both specifications were on paper. This says what was built, and where it departs from them.

## The design

A write takes four steps, which the register calls one by one, and `Apply` all at once:

| Step | Holds | Does |
| --- | --- | --- |
| `Prepare` | Nothing | Finds the ids, and makes a large batch a segment |
| `Propose`, or `Add` at a follower | The turn | Decides conditions against the shown and the pending entries, in memory |
| `Sync` | The log's own lock | Writes all that was added as one frame, with the mark |
| `Show` | The turn | Applies entries to the buffer |

Pending entries are not a snapshot, since a buffer only grows and could not drop them. They are a map from id to its last change, beside the pending segments.
`Touches` matches a query against the pending records, and searches the shown snapshot for the ids that they kill. We first meant to keep each killed record beside its change. That is wrong once an earlier pending entry is shown: the record that the change kills is then another.

## Departures

| Specified | Built | Why |
| --- | --- | --- |
| Logs of format 2, and those of format 1 flushed first | A frame says its own format, by a first byte that no old frame has | Salvage reads frames whose log has lost its header. And an upgrade needs no flush. The catalogue is saved before the first new frame, so 0.3.0 refuses the folder and does not call it damaged |
| Format 1 is written until the mirror announces 2 | Always 2. Commits, logs and the catalogue are transcoded for a released machine | One writer, and 60 lines in `released.go` for the next release to delete. The price is that a machine cannot go back after its first start |
| A chain, digests and setups in the store | An opaque note in the mark | The register needed no more |
| `DIGEST.staged`, renamed when applied | The segment has its number from the start, and an empty tag beside it has the digest | No rename, so no order to keep between it, the catalogue and a backup that is reading |
| A Change for each record that a staged write replaces, or a second staged file | The docs of its own segment that replace something | The file is the same at both machines, so that is about a byte a record |
| A Change has the sort time of what it kills | It has not | Only ids that had a record are sought at all, and each segment's filter turns those away |
| Lists of the gone are vital files | One that is lost or finds no room raises the horizon | So they need no spare, no salvage and no reserve, and cannot stop a node |

An entry of another kind, such as a hand-over, is a barrier: it is decided with nothing pending, and nothing is decided until it is shown.

A write with no time raises the horizon to itself. That covers entries from 0.3.0 and stores that tools fill.

## What replay must allow

A log is retired once its entries are flushed and below the floor. It may have held entries that a later log drops, so that later log can begin with a gap: 13, then "drop from 9", then 9 and 10. A gap is therefore damage only when an entry beyond it is shown, or is left at the end.
For the same reason the catalogue's sequence counts as shown only after the last frame.

## Tests

`TestTwoMachinesKeepOneLogThroughDropsAndCrashes` drives two stores as a register would, with failed syncs, crashes, changes of leader and staged writes, against a plain twin. It also wants `Touches` to notice every pending change of a search's matches.
`.ci/upgrade release` wipes either side of a mixed pair, so the real 0.3.0 reads the transcoded files.

## Open

- Every killed record is noted as public. Whoever adds visibility must fill in `holder` in `decide.go`, and raise the horizon once.
- What skipping new ids gains at a replay or a mirror was not measured.
