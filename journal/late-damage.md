# Damage after a page's check

**Status: current in part.** Searches now read through a [cache of checked pages](page-cache.md), and the checksums of chunks are gone.

A segment is mapped, and its pages have checksums. A page that has passed its check can still go bad: the kernel drops it and reads it again from a disk that has rotted, or someone writes the file.
The first cure was *stamps*, which the second half of this entry describes. They left three ways for damage to reach an answer, and made any read of the disk void every check.
At ten billion records the busiest nodes spent 35% of their time on checksums and 30% asking for pages that they had.

## Checking a copy, every time

Only a private copy can be known to stay as it was when it was checked. So every read now copies what it needs into a small *window*, and the question is what vouches for the copy.
We built four answers behind that one call (`experiments/kinds/rivals.patch`). Mean CPU µs of an ask, the median of three runs of `experiments/engine -records 3000000 -kinds field` on a quiet machine:

| | no count | with one | memory | |
| --- | --: | --: | --- | --- |
| Stamps (1a33730) | 116 | 261 | | Can be wrong |
| Copy and check nothing | 123 | 269 | | The least that a copy costs |
| Check the whole page at every use | 223 | 454 | | |
| A cache of our own of checked pages, holding them all | 136 | 285 | 600 MiB more | |
| The same, of 32 MiB | 143 | 394 | 32 MiB | |
| **A cache of the checksums of 256-byte chunks** | 137 | 315 | 9 MiB | Chosen |

Small checksummed blocks in the file would have needed a new format, and a rebuild of every segment. But their checksums need not be stored. When a copy of a page passes its CRC, we hash its 16 chunks
and keep those. A later read copies one chunk and compares. Each hash covers the chunk's address, so the table needs no tags, locks, eviction or invalidation: a miss, a collision and damage all look
the same, and the page's own checksum then says which it was. It takes a sixtieth of the memory of the pages that it covers, and at most 34 MiB.
Chunks of 128 and 512 bytes were within the noise of 256 (132 and 131 µs against 130, two runs).

**Out of memory, a cache of our own is better.** With 100 million records in 2,400 MiB and one thread, CLOCK over `O_DIRECT` read 272 KiB an ask and took 3.4 ms of CPU, against 316 KiB and 4.7 ms
for the mapping. But someone must then say how large it is. The kernel shares its cache among 20 nodes on a machine, takes it back under pressure, and keeps it over a restart.
A small cache above the kernel's is the fifth row. And asking for a batch of pages without waiting would need io_uring or a thread for each. That is the next design to try for a node that has a machine to itself.

**The price:** an ask that finds everything in the CPU's caches takes a fifth longer. With cold caches it was 15 to 20%, in process, where the two system calls that it no longer makes are at their cheapest.
At 100 million records in memory it took 22% *less* (2.7 against 2.1 ms), since a first seek no longer checks a whole list of skips. Among 200 small nodes, searching the index then took 6.4% of all CPU, and no one step of it stood out.
Out of memory, the copies alone took a real node from 276 good asks a second to 332, of 400 offered.

Other things came with it. A merge can no longer hand on damage that came between its check and its use. A page that goes bad late is restored from the parity, where it used to fail the search.
Memos and tallies are only ever made from checked bytes, so nothing has to forget them. And the table tells which pages were used lately, so those need no `madvise`.

## The first design: stamps

A segment's page was checked at its first use, and then trusted for a minute or more. In that time the kernel can drop it and read it
again from a disk that has rotted, or someone can write the file. We flipped one bit of a phrase book under a running node, between two
searches: the second gave a 200 with altered records. It now gives a 503, and the right answer again once the bit is put back.

### What could tell us

Only the last row was built. The others fell to argument.

| idea | why not |
| --- | --- |
| Check every page in every ask | It would sum 4 KiB for every few bytes used, and the whole phrase book for one body |
| `mlock` | An ordinary user may lock 8 MiB |
| `mincore` before a read | A page that was dropped and has come back looks like one that never left |
| The thread's major faults | Read-ahead and other threads bring pages in without one, and a fault is counted only after its page is visible |
| All faults, minor ones too | It misses nothing, but the heap faults all the time |
| inotify | 128 instances for a user, and 1,000 nodes share a machine. Its events also come after the write |
| Run the ask again if the disk was read | The first run has filled memos, tallies and sieves by then, and dropping them at each read of the disk would lose them for good in a large store |
| fs-verity | The right tool, but the filesystem must be made for it |
| **The process's count of blocks read, and the file's change time** | Linux moves both before the bytes can change, read-ahead included |

Their sum is a mapping's *stamp*. A reading notes the pages that it uses. At its end, if the stamp is not the one under which those pages
were checked, it checks them again and has the segment's other pages checked at their next use. Only if a check fails are the
memos, tallies and sieves dropped. Scans and merges use a page about once, so they check every page and need no stamp.

The stamp does not say which page was read, so any read of any disk makes the next asks check theirs.

### The cost

`go -C experiments run ./engine`, with 87f09f0 and the new code on one core at the same time, three runs. The machine was shared, with a load
average of 300 to 1,500, which moved both together. Mean CPU µs of an ask, with its bodies:

| | 87f09f0 | with stamps |
| --- | --: | --: |
| 20 million records in 6 segments, standard mix | 225, 151, 210 | 238, 160, 221 |
| the same with a count | 482, 466, 516 | 487, 490, 521 |
| the same, an absent word | 3, 4, 3 | 7, 8, 6 |
| 10 archives of 1 million records in all | 28, 27, 37 | 34, 29, 38 |

**So asks are slower, by 5 or 6% inside the index.** About 4 µs is one `getrusage`, and an `fstat` for each segment. The rest is noting pages.
In a store ten times the size of memory, where every ask checks its pages, the CPU went from 3.2 to 3.2 ms, and from 11.0 to 12.4 with a count (one run).
Among 1,000 processes, where the kernel's code is cold too, one profile gave the end of a reading **3.1% of all CPU**, about two thirds of it those calls.

- The first version read bodies in a second call, and so took stamps twice: 8 to 12%. A search now fetches its own bodies.
- Taking the change time only once a millisecond would save most of the 4 µs. But a test that writes and then asks is quicker than that.

### What remained

- Another process, such as a backup, reads a dropped page back from a rotted disk. Or memory itself changes. Neither moves the stamp, so pages still
  expire after a minute, or 10 s for each million records.
- A search that runs while the file is being written, or that uses a memo in the moments before the search that filled it finds the damage.
- We did not rot a real disk. The tests set the stamp by hand, and the cold store shows that real reads move it. On macOS only major faults
  can be relied on to move it, and nothing was run there.
