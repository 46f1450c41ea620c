# Mirrors that answer

**Status: current in part.** A mirror still has its own store, and answers. The order of a write holds only if it is not paired; a pair goes by the [register](register.md).

No proof helps when the archive that is down has a record on the page, and the largest archives are in most searches. With 200 simulated
members and 2% of them down, 74 to 96% of `field` searches were complete (mean 89%), although silent nodes were judged by their whole manifests.
Their mirrors held every write and answered nothing, since the [first mirror](mirror.md) repeated edits of files.

Real figures are from a 32-core machine with a load average of 25 to 240 from other work, so times are rough. Counts are not affected.

## Ship the log after the commit

The mirror has a store of its own, and the node sends it each frame of its log. A bulk batch goes as its finished segment, so the mirror does not index it again.

| choice | taken | what lost, and why (reasoned, not built, unless it has a figure) |
| --- | --- | --- |
| When to ship | After the node's own sync | Beside it saves one local sync. But a mirror could then hold a batch that the node failed to log, and whose number it gave to an empty one. Afterwards, the mirror is always a prefix of the node, and comparing two disks is one test. |
| Who merges | Each side for itself | Shipping merged segments keeps the files equal, so a repair copies one file. It costs about 850 B a record on the link in place of 220, and ties the mirror's searches to the node's catalogue. The price of our choice: an old or damaged side copies nearly everything. So each side first tries to mend its own index. |
| What a crash needs | The node flushes no batch that its mirror lacks | A second file of unshipped commits writes everything twice. With neither, a restart of both under a load costs a whole copy. The hold is three lines in `Maintain`, and backpressure still overrides it. |
| Writes during a fill | Copy, swap, and go on from 64 MiB of commits kept in memory. If those have gone, copy what has changed, and try again | A spool of commits on the mirror needs a format, and a rule for each crash. |
| Link | A connection of its own, on the mirror's one port, told apart by its first byte | Over the mesh, a repair would need a member before its disk is open, and a mirror that no steward has admitted would stop storing. |
| Roster | The node sends it | Copying `roster.pem` is one more step to forget. A mirror's replies confirm no roster, since its own may lag. Its manifests name [the last that its node ran with](bugs/mirror-named-no-roster.md). |
| The witness file | Goes with the next round of commits | Syncing it on both machines made a dead mirror stop its node witnessing for others, and would have blocked the very pledge that drops the mirror. |

A write goes to the mirror and only then to the mark and the witnesses. Otherwise a wiped node could be restored from its mirror, and still lack a write that its witnesses know of.
All writes that wait at one moment share a round, and rounds that arrive together share the mirror's sync.

A copy is pulled by the side that is behind, 32 MiB at a time. A segment is known by a hash of its last 1/128, which holds the checksums of its pages, so comparing two folders reads almost nothing.

| filling a mirror through a proxy of 125 MB/s and 80 ms (`bench/fill.sh`) | |
| --- | --- |
| 0.2.0, one MiB a round trip and no writes meanwhile (from the issue) | 11.5 MB/s |
| now, 5 million records (1,088 MB), beside 1,000 records a second, all acknowledged | 9.2 s, 118 MB/s |
| from the last byte to in step | 0.6 s |
| a write afterwards, p50 | 89 ms |

The kernel had no netem, so TCP's own window was not tested. At Linux's usual 4 MiB it would allow 50 MB/s.

On seven nodes that share one busy disk with their mirrors, a write of the `field` mix took 27 and 30 ms at p50 with mirrors, and 15 without. One run during a
stall of that disk, at a load average of 240, had 27% of its writes refused. A bulk load ran at 33,000 to 85,000 records a second with mirrors, 67,000 to 135,000 without,
and 55,000 to 90,000 with those of 0.2.0. We guessed that the mirror's three syncs for each bulk batch were the limit, and let waiting ones share the log's:
78,000 and 53,000 a second against 85,000 and 65,000, in alternating runs. That was not kept, and the cause is not known.

## The name in the pledge

The rules are those of a trial model. Three things that it leaves out needed more.

- **A forgotten pledge may have named any mirror.** A node that adopts one from its witnesses, or whose witnesses are reset, waits out a drop if any roster has given it a mirror.
  It names a mirror only once most members store the roster that admits it. Our first version looked at the roster at the moment of adoption. A rolled-back
  machine still has its old roster then, and took writes at once. 3,000 seeds had not shown that; the story written for it did.
- **`anything` for good.** An old copy of such a node takes writes with no check, and its settings may be from before the mirror. So it never names one.
- **A check by the witnesses holds for one pledge.** After a reset the old witnesses would pass an old folder. Each ask therefore carries the pledge's number, and the mirror's name, which also keeps a replaced mirror from answering for its successor.

Two live processes with one mirror's key are not made safe. The second exits if it can reach the first. If not, the first learns within 3 s of the next write that it is
outdated, since a mirror without its node keeps asking the witnesses. A real fence needs the witnesses to store which process is the mirror.

`experiments/planted/mirror.py` plants nine faults. Stories find all nine; 48 seeds find five.

| fault | stories | seeds of 48 |
| --- | --- | --- |
| No wait after a drop | 1 | 1 |
| A forgotten pledge named no mirror | 1 | 0 |
| A planner asks a mirror that nobody vouches for | 1 | 0 |
| A delete waits only for the node's searches | 1 | 3 |
| A mirror's start forgets the searches before | 1 | 0 |
| A mirror answers without a check | 2 | 6 |
| The check ignores how far the node has written | 1 | 1 |
| Witnesses may follow the mirror at any distance | 1 | 0 |
| A write does not wait for the mirror | 3 | 14 |

Three histories of 14 real nodes with mirrors and partitions (`tidebench nemesis --mirrors`) held every promise, as did one upgraded from 0.2.0; in the first two, the mirror of a node that was down gave 7,154 answers.
The ported test of disks found one fault of ours: after a failed save of the history, a round's writes were never told, and waited for ever.

## Choosing and hedging

An ask goes to the machine with the lower round trip plus reported queue, with chance deciding within 2 ms and an eighth. It goes to the other too at once after a failure,
or 40 ms past the expected time. Such hedges draw on a credit of one in 32 asks. Without credit they wait for a third of the deadline, so slowness everywhere cannot double the load.

Simulated, 200 archives, all mirrored (`TestMeasureMirrors`). Each draw stops 8 of the 400 machines, and is measured from 2 to 45 s later.

| | complete | p99, no fault | killed | paused | hedges with no fault | storm: busiest machine |
| --- | --- | --- | --- | --- | --- | --- |
| one site | 100% in 4 draws | 51 ms | 53, 55 | 92, 101 | 0 of 11,479 | 52% |
| three sites, 80 to 200 ms | 100, 100, 100, 99.8% | 400 ms | 431, 458 | 488, 583 | 0 of 12,321 | 70% |
| largest tenth mirrored, one site | 93 to 98%, mean 96 | | | | | |
| none mirrored | 74 to 96%, mean 89 | | | | | |

Real processes (`bench/field.sh --mirrors all --draws 4 --storm 200`), with no wrong answer in 20,186 checked:

| | complete | p99, no fault | killed | paused | hedges | storm | writes refused for a mirror |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 archives, 2 of 100 down | 100% in 4 draws | 27 ms | 12, 9 | 46, 45 | 0 of 7,926 | 52% | none was drawn |
| 60 archives, 3 of 120 down | 100, 100, 87, 100% | 24 ms | 43, 30 | 65, 60 | 0 of 10,034 | 51% | 60 of 5,537 |

The 87% is a draw that took both machines of one large archive. With 2% down that befalls an archive once in 2,500, which caps a search that needs five at 99.8%.

Across sites two planners in three have the same nearer machine, so an idle archive's asks split 70 to 30. Load evens that only partly: with 60 archives and 8 or 14 ms
of CPU an ask, the busiest machine took 65 and 62%. Counting the queue four times over gave 64 and 52%, but the second with a quarter more asks, 99.2% complete and a p99 of 666 ms in
place of 346: planners swung from one machine to the other on stale reports. We kept the plain sum, and miss the 60% there.

## What it does not do

[Read leases](read-leases.md) have since fenced a second process. [Separate machines](mirrors-across-sites.md) changed the copy, the start and the choice in a storm.

- Each start of either machine still checks every byte before it goes on. A reconnection no longer does.
- A wiped mirror that the pledge names stops writes until it is full again. Replacing it with a new one takes 40 s.
- A node names only the members that it cannot reach itself. A third member sees both as fresh.
