# Guards fail closed

**Status: current.**

[Holding back](held-back.md) is by source. The importer guessed whether a new source was a moved secret one, and testers found a way past each part of that guess.

## The rules

1. In an archive that has or had hidden records, a source with no records must say who may see it.
2. A guard passes from every source that has one of a file's new rows, before the first is written. No flag prevents that.
3. A setting outlasts its records, and the notes that a delete needs are stored before it, or it fails.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Refuse a first import, or hold it back? | Refuse | Holding back would hide every new table, with exit code 0 |
| For how long after the last hidden record? | For good, but for an embargo that has ended | 31 days: a file may come back a season later, and the guards have no dates |
| Must it answer for both properties? | Either is an answer | Both: `--visibility public` is plain enough. The rows of a hidden source still ask for each |
| Who passes the guard on? | The command, which looks up all new rows first | The node, as it adopts a record: batches go side by side, so the edited row can come before the first that is adopted. A sample: it misses a small log in a large file |
| New ids too? | Half of 16 to 32 rows agree in time, point and title | Time and point alone: it was tried, and held back unrelated tables of one station and day |

## What remains

- `--visibility public` publishes an edited secret row if all records of its old source were deleted first, or if the file has new ids and no points. The question is then the only guard.
- A program that posts to `/import` itself is not asked, and takes on no guard but by `succeeds`.

## Tests that changed

The helpers of `sourcetest` and `hiddentest` answer the question with `public`, so each older test now also shows that the flag releases nothing.
Cases whose tables have rows in common no longer share a node. The random model gives a flag where it is asked for one, and publishes what its library holds back.
A test of photographs no longer publishes a hidden picture by a flag.
