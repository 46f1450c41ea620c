# A store ten times the size of memory

**Status: a record** of the code of its time.

The largest archive will not fit in memory, and we had never run one that did not. Here 20 million records (seed 78, 4.3 GB, 6 segments) ran in a
memory cgroup of 430 MiB, with `GOMAXPROCS=2`, starting from an empty page cache. The disk is virtio, takes about 0.1 ms for a page, and reads ahead 8 MB.
**The machine and its disk were shared**, with a load average of 100 to 1,500. Counts of faults and bytes repeat within a few percent; times vary by half.

## One ask at a time

`go -C experiments run ./engine -dir D -records 20000000 -seed 78 -tidy=false -kinds standard -queries 1200`, one run each, all with
[pages checked again](late-damage.md). Each cell is without a count, then with one.

| | major faults | KiB read | mean ms | CPU ms | |
| --- | --: | --: | --: | --: | --- |
| Faults one at a time | 45, 147 | 183, 592 | 6.4, 18.5 | 2.9, 8.4 | |
| **A batch's pages asked for together** | 5.5, 23 | 184, 606 | 3.9, 13.3 | 2.3, 6.7 | kept |
| That, and 16 KiB of postings ahead | 5.8, 20 | 241, 667 | 5.9, 11.0 | 2.7, 6.8 | dropped |
| That, and a `pread` of each page used | 2.0, 4.2 | 151, 464 | 5.7, 15.7 | 3.2, 7.7 | dropped |

Nothing collapses: an ask reads little more than the pages that it uses. But it takes twenty times the CPU of a warm one, most of it in the kernel.

A search already named the memory that it would want next, for the CPU's cache. Once a segment's stamp shows that the disk is being read, those
places go to `MADV_WILLNEED` too. **The gain in time is less sure than the table makes it look.** In two later turns against 87f09f0, which checks
nothing again, the means were 5.8 and 4.7 ms before and 4.7 and 5.7 after; with a count 19.4 and 13.9 before, and 13.0 and 14.0 after. Only the p99 with a
count was better in both: 184 and 168 ms, against 127 and 140. So on this disk it about pays for the checks. A slower one should gain more, which we have not tried.

Linux ignores use through an `MADV_RANDOM` mapping when it chooses what to drop, and we expected that to be the worst of it. A `pread` does count, and
saved only a fifth of the bytes, for more CPU (`experiments/engine/mark-pages.patch`, which applies to 1a33730).

## The worst thing: scans

A real node was ready within a second, but then scans its archive. A scan switched read-ahead on for the whole segment, so each miss of a search
read 8 MB too. Merges did the same. These are the first 45 s after a start, under `tidebench run --rate 50 --writes 0` in three parts:

| | runs | GB read | good answers in the first part | in the second |
| --- | --: | --: | --: | --: |
| One mapping, faults one at a time | 2 | 18.3, 19.1 | 49%, 39% | 64%, 64% |
| One mapping, pages asked for together | 2 | 15.5, 16.4 | 85%, 88% | 95%, 88% |
| A second mapping for scans | 1 | 11.9 | 68% | 99.8% |
| **The same, with `MADV_SEQUENTIAL`** | 3 | 11.6, 11.8, 12.1 | 100%, 82%, 98% | 99.8%, 97%, 99.8% |

We cannot tell the last two apart; the advice also keeps a scan's pages from counting as used. The second mapping removed the counting of scans from the store.
A run of the third row that read 16.7 GB is left out, since it also rebuilt the filters of another version. Afterwards a search took 7 to 12 ms of CPU
in every row, with a p50 of 7 to 13 ms, and over 99% were good in all runs but one of the last row (91%). Four starts took 5 to 15 s to become ready while other work had the disk and the cores; we did not trace them.

With no searches the scans took 21 s and read 10.3 GB, against 4.2 GB where the store fits. A lone node reads the rows twice, for its pledge and its cells.
**Wrong guess: they need little of the file.** With no read-ahead at all they had read 3.5 GB after 97 s, and were not done. So at 3 billion records a start
reads over a terabyte, and the node is asked for everything until then. Saving the cells would be the cure. Writes to a cold store were not measured.
