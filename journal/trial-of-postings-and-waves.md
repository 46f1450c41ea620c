# A trial of the section `postings`, and of waves to shelves

**Status: a record** of the code of its time.

Somebody who wrote none of these tried them with the real programs, on one busy machine, so no time is judged. A client kept its own copy of every record, with random ids and texts of 3 to 70 words.
It held each page, some second pages and each count to that copy: for phrases, pairs of words, instants, areas and both orders. **No complete answer was wrong, and no record was lost or doubled.**

| What | Pages right | |
| --- | --: | --- |
| 0.5.0 with four shelves; then a new head that handed `postings` to shelves of 0.5.0; half of the shelves new; all new and rebuilt; a head of 0.5.0 over those; all of 0.5.0 again | 975 | 260,000 records, with replacements and deletes between the steps. 0.5.0 rebuilt every segment. Our time limit ended the run before a check of those |
| 16 shelves with one copy and 400,000 records. 24 clients replaced and deleted at once, and 8 wrote the same ids at once | 356 | This is what shared look-ups of ids meet |
| Three shelves at a time paused for 10 to 600 ms, also during writes | 387 | With a deadline of 750 ms, 30 searches were refused |
| A shelf killed, and started again | 125 | 55 were refused meanwhile |
| 64 bytes overwritten in each of 86 segments | 301 | The purge that followed ended, and its result was not checked |
| One segment of 300,000 with `fine ticks`: six kills with the kernel's cache emptied; 1, 3, 10 and 40 damaged places, each followed by a purge | 676 | With 40, two searches were refused. We did not confirm that the cache counted as cold, which `fine ticks` need |

The test of tiers that shelves make also passes under the race detector when each is taken by several workers. Nothing in the suite does that yet, and no real fold was large enough.

**Two messages mislead, and are left.** While a head and its shelves are of different releases, it warns of a `malformed message` for each sketch. And a purge during a fold can log that a `.tier.tmp` could not be renamed.

**Not tried:** a limit on memory, two copies on shelves with real processes, and a mirror.
