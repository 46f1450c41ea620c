# The mirror, and backups

**Status: superseded** by [answering-mirrors](answering-mirrors.md) and [register](register.md).

This is the first mirror, up to release 0.2.0. [Mirrors that answer](answering-mirrors.md) replaced its protocol, and kept its atomic swap and its tests.

A node that loses its disk must come back with every acknowledged write, no deleted record, and the pledges that it holds
for others. Only a second machine can give that.

Figures are from a 32-core virtual machine that was busy with other work, with both processes on one disk and loopback
between them. A real network adds its round trip.

## Mirror the files, or the log?

We built only the first, so this table is reasoning.

| | **files**: repeat each change to the disk | log: send each batch, and let the mirror index it |
| --- | --- | --- |
| code in store and witness | none: they see a disk whose sync can fail, which they handle already | a hook in the commit path, another for bulks, another for pledges |
| catching up | copy the files that differ | replay, and still copy files once the log has been cut |
| the mirror's CPU | none to speak of | indexes and merges everything again |
| network | every rewrite: about 850 B a bulk record at 50 million (221 B, and 2.8 merges), more for logged ones | each record's JSON once |
| a bug that writes a bad segment | is copied | may be spared |

The first row decided it. Every rule that makes a write safe against a crash becomes, unchanged, a rule that makes it
safe against the loss of either machine.

Writes gather until the sync, and the two syncs run side by side, so an append takes one round trip. The calls are
`net/rpc` over mutual TLS.

| through HTTP, one client | alone | with a mirror |
| --- | --- | --- |
| single write, p50 and p99 of 3,000 | 1.26, 7.8 ms | 1.74, 8.7 ms |
| 500,000 records in batches of 20,000 | 7.5 s | 9.0 s |
| from a wiped `data` to ready, 120 MB | | 1.0 s |
| mirror frozen: first write refused after | | 4.9 s |
| mirror thawed: writes resume after | | 0.18 s |

## Who is behind?

After a crash, each side has all that was acknowledged and either will do. The hard case is a rollback, which can leave a
perfectly sound folder. A counter synced with every write would order the two, at a second fsync for each. We use what is
on disk anyway:

1. The list of runs, one for each process, and the number of sessions in the last. If neither list continues the other,
   the sides have diverged and nothing is touched.
2. The store's sequence number. Any error ends the session, so within one a number never means two batches.
3. A count of saves of the witness state, which are rare.

The mirror saves the history first. The other order loses data: a new process notes its run on its own disk and dies, the
old process reconnects and acknowledges more, and the dead one's disk later looks newer.

Catching up is atomic: files are staged, a list of renames is saved, and a restart finishes the list. Marking the lagging
side "incomplete" would be simpler, but after a mere broken connection the mirror holds everything, and a node that died
during the copy would take the only whole copy with it.

## What the tests found

The seeded test stops both disks at a random step, drops unsynced data, and then wipes one, rolls it back, flips a bit or
removes a file, twelve times a seed. It found three faults, and now passes 1,000 seeds.

- **A lost history file looked like divergence** (4 of the first 30 seeds). We could not tell it from an archive that had
  never had a mirror. Now every node keeps a history, mirror or not, so records without one are damage, and are repaired.
  That costs each start one small save.
- **A side that was one unacknowledged save ahead won, although its witness file had been removed** (2 of 300 seeds). We had
  used the number of state files only to break ties. Now the history names the files that must exist.
- **The disk said that it was current a moment before it took changes**, so a start could be refused for nothing (2 of 500).
  The seed fixes the faults but not the goroutines' order, and an earlier run of the same 500 had passed.

Of four safeguards removed on purpose, two went unseen: the count of saves, and the atomic swap. Each has its own test now.

With real processes, four clients wrote and deleted while we killed one or both sides 40 times, then wiped (6), restored an
older online backup (7), flipped a bit (8), removed a file (9) or did nothing (10). Of 598,013 acknowledged records none was
lost, and of 1,550 deleted none came back. A shorter, fixed sequence is `TestAMirrorBringsEverythingBack`.

## What it does not do

- Each connection begins with both sides reading all their files twice, to verify and to hash, and writes are refused
  meanwhile. Verifying takes 2.3 s for 50 million cached records; a cold archive of billions would take many minutes.
  A cache of digests would avoid that, but a file that had rotted on the node could then replace the mirror's good one.
- Nothing checks files between connections. A backup does, as a side effect.
- A node with a mirror still waits for its witnesses. The mirror alone would do, but the two checks fail independently.
- What a node has heard of its wards' write sequences is not mirrored, nor is the roster, which lives beside the key.
- An older process that cannot reach the mirror acknowledges nothing, but only its witnesses and gossip stop it answering.

## Backups need nothing from the node

Segments never change and a log only grows, so `backup` is another process that reads the catalogue, maps what it names
and reads the logs. A mapping outlives the file's removal. If the node outruns it, what it read looks like damage, and it
starts again; real damage stays. That needs no endpoint, no token and no pause, and it works on a stopped node or a mirror.
It took 0.44 s for those 120 MB. Every backup is full: sharing unchanged segments between backups is not built.
