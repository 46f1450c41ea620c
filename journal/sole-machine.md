# The register for an archive with one machine

**Status: current.**

## The problem

Only paired archives ran on [the register](register.md). The others had rounds, tickets, retries and messages of their own, in package `witness`. So every rule about a write's quorum was written twice.
That path also takes a sixth of all CPU among 1,000 nodes, so it could not be allowed to grow.

## Options

| | Cost | |
| --- | --- | --- |
| As specified: claims, setups in the log, pending entries, a holder's lease | By reading, three wake-ups a write for two, and a further round and sync a second later. A change-over for every archive. Every node keeps the claim and lease on its key all the same, for rule 14. The old rounds stay whole, for witnesses of 0.3.0 | Not built |
| The register's rounds only. The key's claim, lease and pledges serve as the archive's | One more state of `Machine`. No change on disk, and no change-over | **Built** |

With one machine, only a copy of the node can take over. So the claim on the key already is rule 2, the check of the disk rule 3, the node's own lease rule 5, and a pledge's handover rules 15 and 16.
The store syncs and shows a write by itself, as before, and a *bare* append follows. Quorums, waits and availability are therefore unchanged.
A bare append has the content of 0.3.0's addendum, so a witness of that release gets a translation of about 50 lines, and an archive may have witnesses of both releases.

The price is that a sole machine still shows a write before it is acknowledged, and still waits 20 s after a loss of power where the specification has 10.

## What went, and what stays

`rounds.go` and `holder.go` went, 560 lines. The files `released_*.go` in `witness` serve only 0.3.0: the translation, its five files of notes, and the leases of a mirror that is not paired.
A pledge now names such a mirror only if a witness or the mirror may be of that release, or there is no witness. "May be" includes a witness that has never been greeted: we first left that out, and a member behind NAT lost its mirror.

Step 9 of the specification also listed `Place`, the node's lease, `overlap`, `behind`, `withheld`, `mirror.History` and the 40 s after a drop. **They all stay.**
The first three are rule 14. The next three serve a mirror under `anything`, or one that no steward has admitted. The last also follows a reset. So package `witness` only went from 7,850 lines to 7,540, while `register` grew from 4,310 to 4,760.

### A second search for code to delete

It found none. `deadcode` names one function of `witness`, which the simulation uses. The simulation's tests alone run 2,679 of its 2,828 statements.
The rest handle errors, older folders, alliances of over 128, and cases and commands that those tests do not reach. So the register replaced only the rounds, and the wish to delete the package rested on a wrong guess: most of it does other jobs.

Two of those became packages: `placement` chooses witnesses, and `vouching` is the planner's side. The other files are named by their jobs, and [the overview](../internal/replication/witness/doc.go) lists them.

| Job | Lines | Why it stays |
| --- | --: | --- |
| A witness's side | 1,185 | It stores the register's wards, and lists silent members |
| The files beside the key and in the data folder | 920 | They expose an old folder before anybody is asked |
| The checks of the disk and the roster | 936 | They expose an old machine |
| Pledges, and pairing | 841 | They tell the register who its witnesses are |
| One process for each key | 497 | It is rule 14 |
| Writes of one machine | 421 | See the options above |
| Members and folders of 0.3.0 | 621 | The next release can delete these `released_*.go`, and those of `mirror` and `core`. `answer/parked.go` goes with them |

`witness` has 7,349 lines. `register/state.go` says what each state may do, and `witness/state.go` which state a node is in. That is still worked out from flags at each step, and not kept as one variable.

## Cost

12 real nodes, each taking five small writes a second, before and after, side by side on five busy cores. The totals include gossip, which is most of them.

| A second | Turn 1 | 2 | 3 |
| --- | --- | --- | --- |
| ms of CPU | 324, 330 | 400, 398 | 347, 346 |
| Context switches | 2,438, 2,473 | 3,056, 2,943 | 2,842, 2,793 |
| Packets | 1,362, 1,329 | 1,532, 1,463 | 1,526, 1,450 |
| Witnesses' syncs | 204, 211 | 310, 303 | 300, 294 |

So CPU and syncs are the same, and there are 2 to 5% fewer packets. A write still takes six requests and six replies.

- A committed round renews the node's lease, so a node that writes sends no polls. An idle one asks three witnesses in turn, and not six. That is the fall in packets.
- The waiting writer keeps the machine's timer. So a write wakes one goroutine once, where it was woken at the quorum and again at the last receipt.

Two wrong guesses. We meant to spare a witness its whole `Tick` for each append, but in `BenchmarkWitnessedWrite` all but the append's own work is about 3 µs. The owner and six witnesses take 220 µs together without system calls, a quarter of it for two signatures.
And we took the machine's step to be cheap. It went through every round of the last 250 ms, so that benchmark first took 9.5 ms a write. A round now goes once no ticket needs it.

## The wait for all witnesses

An acknowledgement waited up to 250 ms for every witness that was answering, so that a small quorum bears a liar. Four of six bear one anyway. A pair with six now skips that wait if both machines have the write.
The appends have gone to all six by then, and the wait never sent one again.

`bench/writes.py` under `tidebench emulate --links sites`, 9 archives, with their folders in memory, in ms:

| | p50 | p90 |
| --- | --- | --- |
| 0.3.0 | 292, 291, 290 | 411, 410, 409 |
| With the wait, [measured earlier](second-machine.md) | 206, 202, 203 | 215, 204, 205 |
| Without, the last two of three turns | 146, 147 | 209, 211 |

That is 0.50 of the release's p50, against a target of 0.6. The p90 stays, since a third of the mirrors are in the farthest site.

## Found on the way

| | Cure |
| --- | --- |
| A fifth of the joint restarts of three members took 250 ms more. An echo overtook another, or one that no tell had asked for cleared the time of the last | Neither replaces better news |
| A copy of the mirror deposed a sound leader, which had asked other witnesses at each renewal. Each had been quiet for 1.5 s, at different times | Their quiet times must overlap |
