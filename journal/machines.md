# An archive is not a machine

**Status: current.**

**Problem.** One integer, `wire.NodeID`, named a member, its key, its node and, with bit 30 set, its mirror. The compiler could not tell which was meant, and the planner
found "the other machine" by flipping that bit. Fail-over lets either machine lead, and replacing one needs three for a while. Relays need machines with no address, or several.

**Decision.** `NodeID` names a member only. `MachineID` names a machine, as a member and an ordinal, and is what links, asks and replies use.
The roster gives each member its `Machines`, each with a key and addresses. The planner chooses, hedges and fails over among that list, and knows one role, the leader, in one function: `leaderOf`.
Gossip, keepers and witnesses still talk to `id.FirstMachine()`, so a search for that name lists what fail-over has to change.

| Option | Why not |
| --- | --- |
| Rename `NodeID` to `MemberID` | Over 500 lines, nearly all of which mean a member already. It remains one `gofmt -r` |
| A struct, which cannot be converted by mistake | Every test that sends to `1` changes, and a conversion has to be written out in any case |
| Dense numbers, given by the roster | A datagram names its sender by number, so links would need a translation. `Index` is dense enough: four places a member |
| A second `Net` that takes members | Fewer edits, but it hides the places that assume the first machine, and a witness answers mirrors too |

**No change of behaviour.** 40 seeds of each of the five kinds gave the same trace of messages, and the same log, before and after.
`BenchmarkSearch`, with 100 asks, old and new in turn on a shared machine:

| | Old, µs | New, µs | Allocations |
| --- | --- | --- | --- |
| One machine each | 169, 120, 146 | 121, 139, 172 | 190, 190 |
| Two | 308, 240, 330 | 210, 271, 323 | 290, 190 |

The times are within the noise. The 100 allocations were a pointer to the machine that had answered.

**Two wrong guesses.**

- One random bias that is applied to each rival in turn starves the middle one of three equal machines. The draw now picks the one machine that it favours, which for two is the old rule exactly.
- I narrowed `Reader.NodeID` to 30 bits, and the traces changed at once. A witness's stamp carries a 31-bit hash of its host in a list of `NodeID`s (`witness.MachineOf`), and that is stored. It is no member and no `MachineID`.
