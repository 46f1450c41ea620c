# Forks: a roster as a function of its entries

**Status: current.**

## The problem

Members named their roster by its number. Two stewards who each admitted a member under number 2, through different nodes, were both told
"settled". The two sides then confirmed each other's rosters, and answered `complete` without the other's newcomer. On real processes at
a09e045, one newcomer never took a write, and the only sign was a log line about forged heads.

There are two parts: no wrong answer while the fork lasts, and an end to it.

## No wrong answer

A roster's version is its number and 32 bits of a hash of its entries, in the one integer that messages already carried. That costs 4 bytes in each
head, frame and reply. A member confirms a roster only if it shows that one or one that led to it.

We guessed that this would be enough, since only one side can be stored by more than half. It is not. A planner counts half of *its own* roster,
which the disputed step has changed. Of three members, let one hold "remove c" and the other two "admit y". The two settle, and y writes. The one is half of its roster of two, and sure of it.
So until a node has seen its roster settle, it also needs half of the members from before the last step (`view.State.Disputed`). After that the check is one pointer comparison.

| built with | the story `roster-fork-with-a-removal` |
| --- | --- |
| numbers only | the fork never ends, and the model finds a record left out of a complete answer |
| hashes, without the half from before | fails: the cut-off node does not doubt its roster |
| both | in doubt, and complete within 10 s of the healing |

A node does not doubt its roster merely because one member shows a rival version. Nothing signed by a steward backs that claim, so one faulty member could stop every search.
A rival entry that is signed is merged at once.

## An end to it

Only the last of these was built. The others fell to an argument, which is given.

| option | verdict |
| --- | --- |
| The side with the lower hash wins, and the other's steps are dropped | The loser may be the side that settled. Its newcomer's acknowledged records would leave the alliance, and its removal would be undone. |
| A steward signs a step that mends the fork | The key may be offline for days. And both stewards see the fork at once, so they fork again. |
| Merge, and give the contested newcomers IDs that nobody has used | Only the newcomers restart. But a third entry that comes late can want those IDs, so a general way to renumber is needed as well. Avoiding that takes a range of IDs for every possible subset, which grows with the square of the steps since the fork. |
| **Merge in a fixed order, and reopen a node whose IDs change** | One mechanism, and no signature. |

The order is the longer branch first, then the lower digest. So a stale step that turns up late renumbers nobody of long standing. In a tie of two admissions the majority may be the side that reopens.
To make that rare, a node refuses a steward's step that it can see would fork, and `submit` drops it. Merging is left for steps that two nodes have really stored.

Reopening was chosen over changing IDs in place because links, origins, seals, kept filters, the view and the planner all keep tables by ID, and messages in flight name members by it.
On disk only a witness's wards name others. They now follow the key that signed their claim.

A step is applied to the key that its archive had for its signer. Without that, a stale "remove b" would strike a later b with a new key.

## Cost and checks

A node with 1,000 members merges a stale step under 500 later ones in 76 ms, and the stale node takes those 500 in 169 ms (one core of a busy machine).

    go test ./internal/membership/roster -run xx -bench Merge -cpu 1

`TestForks` adds stewards who sign on the two sides of a partition to the simulation's other faults. Seeds 1 to 3,000 pass with forks, and without.

## Later

A merge can still [leave out the settled one of two namesakes](bugs/namesake-answered-after-a-merge.md). Two other holes are closed: [a newcomer hidden by the roster's quorums](bugs/newcomer-hidden.md), and [a renumbered newcomer with an empty disk](bugs/silence-passed-for-proof.md).
