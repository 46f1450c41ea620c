# The parts of `Witness`

**Status: current.**

## The problem

`witness.Witness` had 257 methods, against an aim of under 150. [Taking out `Wards`](old-programs.md#the-parts-of-witness) had left 234, and closings, resumes and home leases added the rest.
The owner's state looked divided, into `lessee`, `pairer`, `poller` and `pledger`. But those were embedded, so any method could write any field, and many did.

## The choice

The owner is now layers. Each part alone writes its fields, and points only at parts above it in this table. None knows the `Witness` or keeps its phase: that is passed in.

| Part | Methods | What it owns | The parts it knows |
| --- | --- | --- | --- |
| `alarm` | 2 | When the next Tick is due | |
| `membership` | 6 | The roster that the node goes by | |
| `pledgeChain` | 30 | The committed and the pending pledge, their header, the settled roster | membership |
| `mirrorNames` | 7 | The wait for a dropped mirror | alarm, membership, pledges |
| `panel` | 27 | The witnesses' echoes, their quorums, the pace of tells | alarm, membership, pledges |
| `poller` | 19 | Which roster each member stores | Those, and the panel |
| `chooser` | 7 | The next witnesses, and the move after a notice | The same, and one method of the poller |
| `succession` | 9 | The wait for a predecessor's lease | alarm, pledges, panel |
| `lessee` | 6 | The process's own lease | alarm, pledges, panel |
| `outdating` | 8 | Outdating an unpaired mirror | alarm, pledges, mirrors' names |
| `resumer` | 9 | The note for a successor | membership, panel |
| `pairer` | 21 | Whether the register governs, and its mandate | membership, pledges |
| `evidence` | 30 | What the folder shows of its past, and whether it was vetted | membership, pledges, panel, one method of the pairer |
| `vouchWatch`, `binding` | 3, 2 | One file each | |

The four commits left 209, 191, 170 and **138** methods, of which 32 are exported. The package grew from 9,342 lines to 9,922 without its tests.

The design review's `witness/folder` was not built. The files' types are mostly apart already, and it would have taken few methods.

## That behaviour is the same

- `World.Trace` and a hash of the simulation's log were compared for seeds 1 to 4 of all 18 kinds. All 72 were the same after each of the four commits. They run 89% of the package's statements.
- 34 planted faults moved or were renamed. All 87 in the package were compiled, and the seven whose text changed most were run, and caught.
- The package's tests pass after each commit, and under the race detector after the last.

## What went wrong on the way

- A rename of the receiver turned a `%w.` into `%s.`, in an error that no seed reaches. Reading found it. The package's string literals were then compared, and are the same.
- `plant.py --check` passed a fault that no longer compiled: it removed the last use of an import in its new file.
- `TestKnownCloneOfAProcessThatKeepsItsLease` cloned a process by assigning one struct. A copied part would point at the original's other parts, so the test now names what it copies. Its first form passed, but lacked the site. It now sends the same 323 messages as before, byte for byte.

## What stands in the way of less

- **The check is one knot.** `hearEcho`, `check`, `expect` and `adopt` each change the phase, the incarnation and several parts at once. They stay on `Witness`, with the fields of `owner`.
- **The parts are types in one package.** The compiler does not stop a write to another's field, and fields are read directly.
- **The state file, the mark and the notes are each shared,** since their formats are fixed. Each part's comment says what it writes there. `takeSeat` rewrites the state before any part runs.
- `HomeLease` is older, and `Witness` still sets some of its fields. `Wards` has 67 methods, and `Witness` still drains its queues.
- `register.Machine` has 196 methods, and was left alone.
