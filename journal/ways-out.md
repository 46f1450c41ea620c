# Ways out: stuck rosters, new stewards, new keys and copies of a folder

**Status: current.**

Each fault here was reproduced at a09e045 by the test in `cmd/tidewater/wayout_test.go` that now guards it. The takeover is the exception, since there was no command to try.

## A stuck admission

With one of two members gone, an admission needs both, and every later step waited for it, the removal of the lost member included.

We first planned a forced step. None is needed. A newcomer already checks each earlier roster against its own size before it writes, and the simulation has always stacked
steps without waiting. So a removal now waits for nothing, and settles when all who remain store it. That also frees an alliance that has lost half of its members, which the docs called final.

## New stewards

| option | verdict |
| --- | --- |
| A new charter for every such trouble | Changes the alliance's id, which every signature names, and every member's ID. All nodes must change at once, and the witnesses' memory is lost. Kept as the last resort. |
| A vote of the members' keys | Those keys are online, and were meant to decide nothing about membership. Not built. |
| **A step that sets the stewards** | The id, the IDs and the pledges stay, and nodes change one at a time. |

Signed by a steward, the step spreads. Signed by a new key, it counts only in the `roster.pem` of a node's own folder, which is the file by which the operator trusted the alliance in the first place.

Our first design merged this step like any other. That defeats it: the retired key signs on an earlier parent, and is merged in. So nothing is merged with it. We then let it displace the steps beside it,
which would let one stale steward erase years of admissions through the network. Now only an operator's file drops anything.

## A new charter, and a new key

Both failed for one reason: `data/witness` did not say whose it was. Under a new charter its pledges and wards named IDs that now meant others, and no search became complete.
Under a new key the mark and the witnesses were blank, so any old backup passed, with its deleted records.

The state now records its alliance and key. Pledges and wards of another are dropped, and writes made under another key need `accept-loss`. A state of format 1 names no key,
so the mark says whether this folder has ever run an earlier release. If not, and the archive has had earlier keys, the data came from elsewhere.

The documented change of key therefore gained a step. We considered asking the old key's witnesses in its place, but they hear of a write up to a second late, and cannot tell a copy that is one write short.

Stamps name the alliance too. Witnesses hold stamps of 0.2.0 that do not, and they are what exposes a disk lost during the upgrade. So they count for a disk that has never begun in the new format, and are otherwise taken as absent.
Taking them as forged would have been wrong: one witness that slept through the upgrade would never have been heard again.

## The machine left behind

Incarnations follow the clock, so an old copy that started later outranked the moved node, and stopped it before finding its own loss. With a mirror, the newer process always won.

| change | what it stops by itself |
| --- | --- |
| Claim only after the members have confirmed the roster, and the witness has spoken | A copy that lacks a write. It costs one more round trip at a start. Without it `TestAnOldCopyStopsNoRunningProcess` fails. |
| Dial the node's own address first, and again on learning of a move | A copy that lacks nothing, which no check of the disk can tell from a sound restore. It also keeps the copy from taking the original's links. |
| A mirror keeps a live session | The eviction. After a power loss the node waits up to 5 s for its old session to end. |

We guessed that the first would do. It leaves the commonest case, a move with no write since. Having witnesses refuse a claim while its holder seems alive would make every restart after a crash wait for a lease.

A copy that cannot reach a live original still takes over, and the original acknowledges writes until it hears. Only a write that waits for its witnesses closes that.
