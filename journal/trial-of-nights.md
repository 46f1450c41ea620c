# A trial of home leases, queued writes, resumes and marks

**Status: a record.** By someone who wrote none of [the home lease](home-lease.md), [resumes](resumes.md), [marks](part-time.md) or [pacing](thin-rounds.md).

Nothing that was tried gave a complete answer with a deleted record, lost an acknowledged write, or counted a 202 as saved. What was wrong was advice.

## Found, and mended

- **`status` advised a vouch at a node whose disk nobody had confirmed.** A node that owes a home lease said "if you know that it has ended, run `vouch --ended`" even while it was recovering or cut off.
  That command is a whole vouch. So after a rollback with the witnesses away, an operator who knew just what was asked would have passed an old disk. A debt is now shown only while the node is confirmed.
- **`forward` misnamed a loss.** When the shore had lost what it only queued, the command said that it had acknowledged those changes, and also that a later run would count them.
- **The ways to recover led into a week of refused deletes.** The node's message, and the pages on recovery and backups, named plain `vouch` and `accept-loss`. They now name `--ended` and the price of leaving it out.

## Seven days on a physical machine

The default stays. One hour would end an office's searches in the first night that its partner is off, which is the case that the lease is for.
The week is owed only after a new key, a reset of witnesses, or a move with no clean stop, and an operator is there for each. The delete takes effect at once, and its 503 names the command that ends the wait, which took 3.6 s.
The price that is left: a script that follows the manual of 0.5.0 to such a move gets 503s for its deletes, and no mirror pairs, until someone reads one. The changelog says so.

## Tried on real processes

Each node had a network namespace, a boot id and a runtime folder of its own. One run each, with tiny archives, on a busy machine.

| Trial | Outcome |
| --- | --- |
| A clone beside a running original that is cut off, with a lease of 50 s: a disk image among three members, and a copy of the files among two and five | The clone's deletes and hidings got 503 or 202, also at a second try and after it resumed. With the image, the original fell silent 44 s before the first was acknowledged, and its own queued write ended as a 410 |
| A part-time member with no setting | An hour of unconfirmed answers. An hour's debt after a power cut, and none after a clean stop. A full-time virtual one answers nothing |
| A made-up `/proc/cpuinfo` and `/sys/class/net` | 7 days. No debt after a power cut, and 7.2 days with another card. It stayed away after `--ended`, a kill and a power cut |
| `import` (plain, `--bulk`, `--sync`, `--visibility`), `delete` and `publish`, each twice, while cut off and while owing | Exit 4 whenever something was unsaved, also when the second run changed nothing |
| `forward` to a shore that is cut off, `purge` at the boat, and a rollback of the shore | It stopped, and `--from start` brought both deletes |
| An archive with two shelves and 3,000 records, cut off, with 2,000 more and two deletes queued | Right counts at home, and at another member afterwards |
| A full disk while cut off | 503 for puts, and 202 for a delete |
| A mirror added with writes queued, under a debt | It paired after the debt, and then answered with those writes |
| Three of five go off 80 s apart. The node then goes back to a folder that names the first witnesses, which return | The two that were left wrote. The old folder never answered |
| Marks changed, and the third full-time member removed, while the offices are off | The mark that would stop searches was refused. The removal is not, and leaves searches partial until the offices return |
| `make-ordinary` | The founder was ruled out while down, but never for a word that it had |
| A runtime folder of 4 to 24 KiB, one that fills, and one that is emptied | Every write was acknowledged |
| An uplink of 256 kbit/s with five writes a second, among four | 300 of 300 writes and searches. No write took a second, so this does not show that the pacing began |
| The history checker, four runs with queued writes: `--night --nodes 3`; part-time members with shelves, and with removals and new keys; an upgrade from 0.5.0 | Every promise held. Only the third had unconfirmed answers, 279 |

## In the simulation

`seeds.TestNights` crosses the faults of `TestAlone` with restarts, offices and sets of witnesses that have shrunk. Two of its first seeds failed, both through the simulation:

- A request for a fate can take an empty batch, as a refused delete can. The ledger noted that only for the latter, so it called a true report of another history false. `TestAlone` could have met that too.
- A shelved head was reverted and never attended to. The kind now has no shelves.

`TestRestarts` had spared mirrored nodes its revert since seed 62. That seed no longer takes the same course, so its cause could not be seen again. With no node spared, 400 seeds pass.
The revert now strikes a mirrored node whenever the mirror has all its writes, as other old disks do.

## Not tried

A physical machine, a clone of memory, the packaged service's runtime folder, marks beside a mirror of 0.5.0, keepers among many with marks, embargoes and slow readers at home, and the map.

## Spared retries, turned back

Allowing a member that is behind 2 s of longer waits before a retry (8aa48597) upset the gauge of thin uplinks. In `simlink.TestAMachineFindsItsUplinkAndStaysUsefulBeyondIt` a line of 30 Mbit/s was taken for 50, and dropped 4.6% of its packets, against 0.4%.
Leaving out peers that pace themselves cured that case, in two forms. But one then dropped 12.6% in `TestWhatSocketsOnceTookDoesNotHoldTheRateUp`, and the other missed a limit of 0.5% by a little.
We took it that the gauge depends on the timing of retries. It was [chance](stalls-and-losses.md#the-test-of-uplinks-is-a-lottery), and another design took the place of this one.
